package rpc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFrameLayoutIsPinned(t *testing.T) {
	parsed, err := readFrame(bytes.NewReader([]byte("\x08\x04\x02\x00\x00\x00\x03\x00\x00\x00Pingmsxyz")))
	require.NoError(t, err)
	require.Equal(t, CodeDeleted, parsed.code)
	require.Equal(t, []string{"Ping", "ms", "xyz"}, []string{parsed.name, string(parsed.message), string(parsed.payload.Bytes)})
}

func TestOversizeFrameIsRefusedBeforeItsBody(t *testing.T) {
	_, err := readFrame(bytes.NewReader([]byte("\x00\x00\xff\xff\xff\xff\x00\x00\x00\x00")))
	require.Equal(t, CodeInvalid, GetCode(err))
}

func FuzzReadFrame(f *testing.F) {
	message, err := encodeMessage(HeartbeatRequest{Peers: []PeerReport{{Node: "a"}}})
	require.NoError(f, err)
	f.Add(append([]byte{0, 1, byte(len(message)), 0, 0, 0, 0, 0, 0, 0, 'H'}, message...))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bytes.NewReader(input)
		parsed, err := readFrame(reader)
		if err != nil {
			return
		}
		defer parsed.payload.Release()
		require.Equal(t, len(input)-reader.Len(), frameHeaderSize+len(parsed.name)+len(parsed.message)+len(parsed.payload.Bytes))
		if _, err := decodeMessage[HeartbeatRequest](parsed.message); err != nil {
			require.Equal(t, CodeInvalid, GetCode(err))
		}
	})
}
