package s3

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
)

const (
	testSecretKey = "secret-key-for-tests"
	testTimestamp = "20270102T030405Z"
	testScope     = "20270102/region/s3/aws4_request"
)

// encodeChunks signs the chunks with the AWS SDK, and appends a signed CRC32 trailer.
func encodeChunks(t require.TestingT, chunks ...string) (encoded []byte) {
	signedAt, err := time.Parse(timestampLayout, testTimestamp)
	require.NoError(t, err)
	signature := []byte{0}
	streamSigner := v4.NewStreamSigner(aws.Credentials{SecretAccessKey: testSecretKey}, "s3", "region", signature)
	for _, chunk := range append(chunks, "") {
		signature, err = streamSigner.GetSignature(context.Background(), nil, []byte(chunk), signedAt)
		require.NoError(t, err)
		encoded = fmt.Appendf(encoded, "%x;chunk-signature=%x\r\n%s\r\n", len(chunk), signature, chunk)
	}
	trailer := "x-amz-checksum-crc32:" + computeChecksum(checksumAlgorithms[0], []byte(strings.Join(chunks, ""))).value
	text := fmt.Sprintf("AWS4-HMAC-SHA256-TRAILER\n%s\n%s\n%x\n%x", testTimestamp, testScope, signature, sha256.Sum256([]byte(trailer+"\n")))
	trailerSignature := computeHMAC(sha256.New, new(signingKeys).getKey(testSecretKey, testScope), text)
	return fmt.Appendf(encoded[:len(encoded)-2], "%s\r\nx-amz-trailer-signature:%x\r\n", trailer, trailerSignature)
}

func computeChecksum(algorithm *checksumAlgorithm, content []byte) checksum {
	state := algorithm.newHash()
	state.Write(content)
	return checksum{algorithm, base64.StdEncoding.EncodeToString(state.Sum(nil))}
}

func openSignedChunks(source io.Reader, size int64) *payload {
	chunkSigner := &signer{key: new(signingKeys).getKey(testSecretKey, testScope), timestamp: testTimestamp, scope: testScope}
	chunkSigner.previousSignature = "00"
	chunks := newChunkedReader(source, chunkSigner)
	p := newPayload(chunks, size, checksum{algorithm: checksumAlgorithms[0]})
	p.chunks, p.trailerName = chunks, checksumAlgorithms[0].header
	return p
}

func TestSignedChunksDecodeToTheirContent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chunks := rapid.SliceOfN(rapid.StringN(1, 700, -1), 0, 5).Draw(t, "chunks")
		source, expected := io.Reader(bytes.NewReader(encodeChunks(t, chunks...))), strings.Join(chunks, "")
		source = rapid.SampledFrom([]func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader}).Draw(t, "wrapper")(source)
		content, err := io.ReadAll(openSignedChunks(source, int64(len(expected))))
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	})
}

func TestTruncatedOrChangedChunksNeverEndWithEOF(t *testing.T) {
	encoded := encodeChunks(t, "first", "second")
	requireFailure := func(body []byte, size int64) {
		p := openSignedChunks(bytes.NewReader(body), size)
		for range 2 {
			_, err := io.ReadAll(p)
			require.Error(t, err, "%q", body)
			require.NotErrorIs(t, err, io.EOF)
		}
	}
	for index := range encoded {
		changed := slices.Clone(encoded)
		changed[index] ^= 0x10
		requireFailure(changed, -1)
		requireFailure(encoded[:index], -1)
	}
	requireFailure(append(slices.Clone(encoded), "more\r\n"...), -1)
	requireFailure(encoded, 10)
	requireFailure(encoded, 12)
}

func TestCombinedCRCEqualsThatOfTheConcatenation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		algorithm := rapid.SampledFrom(checksumAlgorithms[:3]).Draw(t, "algorithm")
		var whole []byte
		var parts []names.Part
		for index, size := range rapid.SliceOfN(rapid.IntRange(0, 70_000), 1, 5).Draw(t, "sizes") {
			content := needletest.GenerateContent(uint64(index), size)
			whole = append(whole, content...)
			parts = append(parts, names.Part{ID: objectid.ID{Size: int64(size)}, Attributes: attributes{}.appendChecksum(computeChecksum(algorithm, content))})
		}
		combined, err := algorithm.combineParts(parts, checksumFullObject)
		require.NoError(t, err)
		require.Equal(t, computeChecksum(algorithm, whole).value, combined.value)
	})
}

func TestCachedSigningKeyDependsOnItsSecretAndScope(t *testing.T) {
	var cache signingKeys
	for index := range maxSigningKeys + 10 {
		secretKey, scope := fmt.Sprint(index%2), fmt.Sprint(testScope, index/2)
		for range 2 {
			require.Equal(t, new(signingKeys).getKey(secretKey, scope), cache.getKey(secretKey, scope))
		}
	}
	require.Len(t, cache.keys, 10)
}
