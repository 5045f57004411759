package s3

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"
)

const (
	headerContentMD5    = "content-md5"
	headerDecodedLength = "x-amz-decoded-content-length"
	headerTrailer       = "x-amz-trailer"
)

var errMalformedTrailer = newBadRequest("MalformedTrailerError", "an aws-chunked body must end with exactly the checksum that %s announces", headerTrailer)

// payload reads content and computes its digests. It returns io.EOF only if the content has every expected property.
type payload struct {
	source io.Reader
	// chunks is source, if that is aws-chunked.
	chunks *chunkedReader
	// size is negative if it is unknown.
	size, readBytes int64
	// sha256 and checksumState are nil unless they are needed.
	md5, sha256, checksumState  hash.Hash
	expectedMD5, expectedSHA256 []byte
	// checksum has the expected value, if there is one, and after io.EOF the computed one.
	checksum    checksum
	trailerName string
	// checkFinalSize, unless nil, may refuse the complete content.
	checkFinalSize func(size int64) error
	// err ends every later Read too, because buffered readers report an error only once.
	err error
}

func newPayload(source io.Reader, size int64, expected checksum) *payload {
	p := &payload{source: source, size: size, md5: md5.New(), checksum: expected}
	if expected.algorithm != nil {
		p.checksumState = expected.algorithm.newHash()
	}
	return p
}

func checkSize(size, limit int64) error {
	if size > limit {
		return newBadRequest("EntityTooLarge", "the content has %d bytes, expected at most %d", size, limit)
	}
	return nil
}

// newVerifiedPayload returns content that must have the request's checksum and Content-MD5.
func (r *request) newVerifiedPayload(source io.Reader, size int64) (*payload, error) {
	expected, err := r.parseBodyChecksum()
	if err != nil {
		return nil, err
	}
	p := newPayload(source, size, expected)
	if r.hasHeader(headerContentMD5) {
		if p.expectedMD5, err = base64.StdEncoding.DecodeString(r.header[headerContentMD5]); err != nil || len(p.expectedMD5) != md5.Size {
			return nil, newBadRequest("InvalidDigest", "Content-MD5 must be %d bytes in base64", md5.Size)
		}
	}
	return p, nil
}

// openPayload returns the request's decoded body, which may have up to limit bytes. It reads nothing.
func (r *request) openPayload(limit int64) (*payload, error) {
	p, err := r.newVerifiedPayload(r.body, r.body.DeclaredSize)
	if err != nil {
		return nil, err
	}
	r.body.Limit, p.trailerName = limit, strings.ToLower(r.header[headerTrailer])
	switch r.header[headerContentSHA256] {
	case "STREAMING-UNSIGNED-PAYLOAD-TRAILER":
		err = r.decodeChunks(p, nil)
	case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER":
		if r.signer == nil {
			return nil, newInvalidRequest("signed chunks need a request with Signature Version 4")
		}
		err = r.decodeChunks(p, r.signer)
	default:
		if err := r.requirePlainContent(p); err != nil {
			return nil, err
		}
	}
	return p, cmp.Or(err, checkSize(p.size, limit))
}

// requirePlainContent makes p check the SHA-256 of a request without chunks.
func (r *request) requirePlainContent(p *payload) (err error) {
	if payloadHash := r.header[headerContentSHA256]; payloadHash != "" && payloadHash != unsignedPayload {
		p.sha256 = sha256.New()
		if p.expectedSHA256, err = hex.DecodeString(payloadHash); err != nil || len(p.expectedSHA256) != sha256.Size {
			return newInvalidArgument("%s is %q, expected a SHA-256 in hexadecimal, %s or, except in a form, a streaming mode of %s", headerContentSHA256, payloadHash, unsignedPayload, signatureAlgorithm)
		}
	}
	if r.header[headerTrailer] != "" || r.hasHeader(headerDecodedLength) { // the framing would be stored as content
		return newInvalidRequest("%s and %s need a streaming mode in %s", headerTrailer, headerDecodedLength, headerContentSHA256)
	}
	return nil
}

func (r *request) decodeChunks(p *payload, chunkSigner *signer) error {
	p.chunks = newChunkedReader(r.body, chunkSigner)
	if p.source, p.size = p.chunks, -1; !r.hasHeader(headerDecodedLength) {
		return nil // the limit then includes the framing
	}
	size, err := strconv.ParseUint(r.header[headerDecodedLength], 10, 60)
	if err != nil {
		return newInvalidArgument("%s is %q, expected a number of bytes", headerDecodedLength, r.header[headerDecodedLength])
	}
	const minFramingAllowance = 64 << 10
	p.size, r.body.Limit = int64(size), 2*int64(size)+minFramingAllowance
	return nil
}

func (p *payload) Read(destination []byte) (count int, _ error) {
	if p.err != nil {
		return 0, p.err
	}
	count, p.err = p.source.Read(destination)
	if p.readBytes += int64(count); p.size >= 0 && p.readBytes > p.size {
		count, p.err = 0, errIncompleteBody
	}
	for _, state := range [...]hash.Hash{p.md5, p.sha256, p.checksumState} {
		if state != nil {
			state.Write(destination[:count])
		}
	}
	if errors.Is(p.err, io.EOF) {
		p.err = cmp.Or(p.verifyContent(), io.EOF)
	}
	return count, p.err
}

func (p *payload) verifyContent() error {
	if p.checkFinalSize != nil {
		if err := p.checkFinalSize(p.readBytes); err != nil {
			return err
		}
	}
	switch {
	case p.readBytes < p.size:
		return errIncompleteBody
	case p.sha256 != nil && !bytes.Equal(p.sha256.Sum(nil), p.expectedSHA256):
		return newBadRequest("XAmzContentSHA256Mismatch", "the body's SHA-256 is %x, which differs from %s", p.sha256.Sum(nil), headerContentSHA256)
	case p.expectedMD5 != nil && !bytes.Equal(p.md5.Sum(nil), p.expectedMD5):
		return newBadRequest("BadDigest", "the body's MD5 is %s, which differs from Content-MD5", p.getETag())
	case p.chunks != nil && p.chunks.trailer.name != p.trailerName:
		return errMalformedTrailer
	case p.checksumState == nil:
		return nil
	}
	expected := p.checksum
	if p.trailerName != "" {
		if expected.value = p.chunks.trailer.value; expected.value == "" {
			return errMalformedTrailer
		}
	}
	p.checksum.value = base64.StdEncoding.EncodeToString(p.checksumState.Sum(nil))
	if expected.value != "" && expected != p.checksum {
		return newChecksumMismatch(p.checksum)
	}
	return nil
}

// getETag returns the MD5 of the content, without quotes.
func (p *payload) getETag() string { return hex.EncodeToString(p.md5.Sum(nil)) }
