package gateway

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"slices"

	"github.com/valyala/fasthttp"
)

const (
	headerContentDigest = "Content-Digest"
	// algorithmCRC32C costs nothing, because every needle has that checksum.
	algorithmCRC32C = "crc32c"
)

// hashAlgorithms are the other supported algorithms of RFC 9530.
var hashAlgorithms = map[string]func() hash.Hash{"sha-256": sha256.New, "sha-512": sha512.New}

type digest struct {
	algorithm string
	value     []byte
}

// parseDigests returns the members of Content-Digest fields that have a supported algorithm. Fields without any
// are refused, since their sender believes that the body is checked.
func parseDigests(fields [][]byte) (digests []digest, err error) {
	for member := range bytes.SplitSeq(bytes.Join(fields, []byte(",")), []byte(",")) {
		member, _, _ = bytes.Cut(trimWhitespace(member), []byte(";"))
		name, text, _ := bytes.Cut(member, []byte("="))
		algorithm, size := string(bytes.ToLower(name)), crc32.Size
		if newHash := hashAlgorithms[algorithm]; newHash != nil {
			size = newHash().Size()
		} else if algorithm != algorithmCRC32C {
			continue
		}
		text, hasPrefix := bytes.CutPrefix(text, []byte(":"))
		text, hasSuffix := bytes.CutSuffix(text, []byte(":"))
		value, err := base64.RawStdEncoding.AppendDecode(nil, bytes.TrimRight(text, "="))
		if !hasPrefix || !hasSuffix || err != nil || len(value) != size {
			return nil, newBadRequest("invalid_digest", "Content-Digest's %s is not %d bytes in the form :BASE64:", algorithm, size)
		}
		digests = append(digests, digest{algorithm, value})
	}
	if len(fields) > 0 && len(digests) == 0 {
		return nil, newBadRequest("invalid_digest", "Content-Digest has none of sha-256, sha-512 and crc32c")
	}
	return digests, nil
}

// digestChecker holds the hashes that a body has to be written to, by algorithm.
type digestChecker map[string]hash.Hash

func newDigestChecker(header *fasthttp.RequestHeader) (digestChecker, error) {
	digests, err := parseDigests(header.PeekAll(headerContentDigest))
	// A trailer's algorithm is not known in advance.
	isTrailer := slices.ContainsFunc(header.PeekTrailerKeys(), func(key []byte) bool { return bytes.EqualFold(key, []byte(headerContentDigest)) })
	if err != nil || len(digests) == 0 && !isTrailer {
		return nil, err
	}
	checker := digestChecker{}
	for algorithm, newHash := range hashAlgorithms {
		if isTrailer || slices.ContainsFunc(digests, func(d digest) bool { return d.algorithm == algorithm }) {
			checker[algorithm] = newHash()
		}
	}
	return checker, nil
}

func (c digestChecker) Write(data []byte) (int, error) {
	for _, state := range c {
		state.Write(data)
	}
	return len(data), nil
}

// verifyDigests checks the header and trailer of a complete body with the given CRC32C.
func (c digestChecker) verifyDigests(header *fasthttp.RequestHeader, checksum uint32) error {
	digests, err := parseDigests(header.PeekAll(headerContentDigest))
	for _, expected := range digests {
		actual := binary.BigEndian.AppendUint32(nil, checksum)
		if state := c[expected.algorithm]; state != nil {
			actual = state.Sum(nil)
		} else if expected.algorithm != algorithmCRC32C {
			return newBadRequest("invalid_digest", "a Content-Digest trailer must be announced in the Trailer header")
		}
		if !bytes.Equal(actual, expected.value) {
			return newBadRequest("digest_mismatch", "the body's %s is :%s:, which differs from Content-Digest", expected.algorithm, base64.StdEncoding.EncodeToString(actual))
		}
	}
	return err
}
