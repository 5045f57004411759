package rpc

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

func TestWriteOfANameIsNotRepeatedAfterItsConnectionBreaks(t *testing.T) {
	client := NewClient(Options{})
	defer client.Close()
	for flags, expectedCount := range map[protocol.Flags]int{protocol.ReadTable.Flags: 2, protocol.WriteTable.Flags: 1} {
		attemptCount := 0
		_, err := client.callPeer(t.Context(), peerKey{}, flags, func(*peer) (frame, bool, error) {
			attemptCount++
			return frame{}, true, io.ErrUnexpectedEOF
		})
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		require.Equal(t, expectedCount, attemptCount)
	}
}
