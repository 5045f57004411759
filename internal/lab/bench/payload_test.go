package bench

import (
	"bytes"
	"compress/flate"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func getContent(t require.TestingT, payload Payload) []byte {
	var content bytes.Buffer
	require.NoError(t, payload.writeAfter(nil, &content))
	require.EqualValues(t, payload.Size, content.Len())
	return content.Bytes()
}

func TestVerifierAcceptsOnlyThePayload(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		payload := Payload{Size: rapid.Int64Range(1, 3<<20).Draw(t, "size"), key: rapid.Uint64().Draw(t, "key")}
		offset := rapid.Int64Range(0, payload.Size-1).Draw(t, "offset")
		received := getContent(t, payload)[offset:]
		split := rapid.IntRange(0, len(received)).Draw(t, "split")
		verify := func() error {
			_, err := io.Copy(&verifier{payload, offset, payload.Size},
				io.MultiReader(bytes.NewReader(received[:split]), bytes.NewReader(received[split:])))
			return err
		}
		require.NoError(t, verify())
		received[rapid.IntRange(0, len(received)-1).Draw(t, "index")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		require.ErrorIs(t, verify(), ErrWrongAnswer)
	})
}

func TestPayloadsAreIncompressibleAndShareNoBlock(t *testing.T) {
	// Both keys select the same window of the pool.
	first, second := getContent(t, Payload{Size: 1 << 20, key: 7}), getContent(t, Payload{Size: 1 << 20, key: 7 + poolSize})
	for offset := 0; offset < len(first); offset += blockSize {
		require.NotEqual(t, first[offset:offset+blockSize], second[offset:offset+blockSize])
	}
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.DefaultCompression)
	require.NoError(t, err)
	_, err = writer.Write(first)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.GreaterOrEqual(t, compressed.Len(), len(first))
}

func BenchmarkVerifyImage(b *testing.B) {
	payload := newPayload(MeanImageSize)
	content := getContent(b, payload)
	b.SetBytes(payload.Size)
	for b.Loop() {
		if _, err := (&verifier{payload: payload, end: payload.Size}).Write(content); err != nil {
			b.Fatal(err)
		}
	}
}
