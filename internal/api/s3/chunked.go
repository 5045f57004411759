package s3

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"
)

// maxChunkLineBytes bounds a chunk's header and a trailer field. Longer reads bypass a buffer of this size.
const maxChunkLineBytes = 512

var errIncompleteBody = newBadRequest("IncompleteBody", "the body's length or aws-chunked framing differs from what the request declares")

// chunkedReader decodes the content encoding aws-chunked. It returns a chunk's bytes before it has verified them, and
// io.EOF only after it has verified all.
type chunkedReader struct {
	source *bufio.Reader
	// signer is nil if the chunks have no signatures.
	signer *signer
	// The current chunk has remainingBytes left.
	remainingBytes int64
	signature      string
	digest         hash.Hash
	// trailer is the checksum that followed the last chunk, if any.
	trailer field
}

func newChunkedReader(source io.Reader, chunkSigner *signer) *chunkedReader {
	return &chunkedReader{source: bufio.NewReaderSize(source, maxChunkLineBytes), signer: chunkSigner, digest: sha256.New()}
}

// Read must not be called again after an error.
func (c *chunkedReader) Read(destination []byte) (int, error) {
	if c.remainingBytes == 0 {
		if err := c.readChunkHeader(); err != nil {
			return 0, err
		}
		if c.remainingBytes == 0 {
			return 0, cmp.Or(c.verifyChunk(), c.readTrailer(), io.EOF)
		}
	}
	count, err := c.source.Read(destination[:min(int64(len(destination)), c.remainingBytes)])
	if c.signer != nil {
		c.digest.Write(destination[:count])
	}
	if c.remainingBytes -= int64(count); err != nil || c.remainingBytes > 0 {
		return count, classifyFramingError(err)
	}
	if line, err := c.readLine(); err != nil || line != "" {
		return count, cmp.Or(classifyFramingError(err), errIncompleteBody)
	}
	return count, c.verifyChunk()
}

func classifyFramingError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, bufio.ErrBufferFull) {
		return errIncompleteBody
	}
	return err
}

func (c *chunkedReader) readLine() (string, error) {
	line, err := c.source.ReadSlice('\n')
	return strings.TrimSuffix(strings.TrimSuffix(string(line), "\n"), "\r"), err
}

func (c *chunkedReader) readChunkHeader() error {
	line, err := c.readLine()
	if err != nil {
		return classifyFramingError(err)
	}
	sizeText, signature, _ := strings.Cut(line, ";chunk-signature=")
	size, err := strconv.ParseUint(sizeText, 16, 63)
	if err != nil {
		return errIncompleteBody
	}
	c.remainingBytes, c.signature = int64(size), signature
	c.digest.Reset()
	return nil
}

func (c *chunkedReader) verifyChunk() error {
	if c.signer == nil {
		return nil
	}
	return c.signer.verifyChunk(c.signature, c.digest.Sum(nil))
}

// readTrailer reads to the end of the body. Clients differ in the empty lines that they put around the fields.
func (c *chunkedReader) readTrailer() error {
	const maxLineCount = 8
	signature := ""
	for range maxLineCount {
		line, err := c.readLine()
		name, value, isField := strings.Cut(line, ":")
		switch name = strings.ToLower(name); {
		case errors.Is(err, io.EOF) && line == "":
			if c.signer == nil || c.trailer.name == "" {
				return nil
			}
			return c.signer.verifyTrailer(signature, c.trailer)
		case err != nil:
			return classifyFramingError(err)
		case name == "x-amz-trailer-signature":
			signature = strings.TrimSpace(value)
		case isField && c.trailer.name == "":
			c.trailer = field{name, strings.TrimSpace(value)}
		case line != "":
			return errMalformedTrailer
		}
	}
	return errMalformedTrailer
}
