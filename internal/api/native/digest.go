package native

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"slices"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
)

const (
	headerContentMD5 = "Content-MD5"
	// algorithmCRC32C costs nothing, because every needle has that checksum.
	algorithmCRC32C = "crc32c"
)

// digestHeaders all describe the same bytes, since a body is stored whole and as sent.
var digestHeaders = []struct {
	name string
	// delimiter encloses the base64 text of each value.
	delimiter string
}{{"Content-Digest", ":"}, {"Repr-Digest", ":"}, {"Digest", ""}, {headerContentMD5, ""}}

// hashAlgorithms are the other supported algorithms of RFC 9530.
var hashAlgorithms = map[string]func() hash.Hash{"sha-256": sha256.New, "sha-512": sha512.New, "md5": md5.New}

type digest struct {
	headerName, algorithm string
	value                 []byte
}

// parseDigests returns the members of the digest headers that have a supported algorithm. A header without any is
// refused, since its sender expects the body to be verified.
func parseDigests(header *fasthttp.RequestHeader) (digests []digest, err error) {
	for _, format := range digestHeaders {
		fields, previousCount := header.PeekAll(format.name), len(digests)
		if len(fields) == 0 {
			continue
		}
		for member := range bytes.SplitSeq(bytes.Join(fields, []byte(",")), []byte(",")) {
			if member = frontend.TrimWhitespace(member); format.name == headerContentMD5 {
				member = append([]byte("md5="), member...)
			}
			member, _, _ = bytes.Cut(member, []byte(";"))
			name, text, _ := bytes.Cut(member, []byte("="))
			algorithm, size := string(bytes.ToLower(name)), crc32.Size
			if newHash := hashAlgorithms[algorithm]; newHash != nil {
				size = newHash().Size()
			} else if algorithm != algorithmCRC32C {
				continue
			}
			text, hasPrefix := bytes.CutPrefix(text, []byte(format.delimiter))
			text, hasSuffix := bytes.CutSuffix(text, []byte(format.delimiter))
			value, err := base64.RawStdEncoding.AppendDecode(nil, bytes.TrimRight(text, "="))
			if !hasPrefix || !hasSuffix || err != nil || len(value) != size {
				return nil, frontend.NewBadRequest("invalid_digest", "%s's %s is not %d bytes in the form %[4]sBASE64%[4]s", format.name, algorithm, size, format.delimiter)
			}
			digests = append(digests, digest{format.name, algorithm, value})
		}
		if len(digests) == previousCount {
			return nil, frontend.NewBadRequest("invalid_digest", "%s has none of sha-256, sha-512, crc32c and md5", format.name)
		}
	}
	return digests, nil
}

// digestChecker holds the hashes that a body has to be written to, by algorithm.
type digestChecker map[string]hash.Hash

// listDigestTrailers returns the digest fields that the Trailer header announces.
func listDigestTrailers(header *fasthttp.RequestHeader) (names []string) {
	for _, format := range digestHeaders {
		if slices.ContainsFunc(header.PeekTrailerKeys(), func(key []byte) bool { return bytes.EqualFold(key, []byte(format.name)) }) {
			names = append(names, format.name)
		}
	}
	return names
}

// hasDigest reports whether the request has or announces a digest field, valid or not.
func hasDigest(header *fasthttp.RequestHeader) bool {
	digests, err := parseDigests(header)
	return err != nil || len(digests)+len(listDigestTrailers(header)) > 0
}

func newDigestChecker(header *fasthttp.RequestHeader) (digestChecker, error) {
	digests, err := parseDigests(header)
	// A trailer's algorithm is not known in advance.
	isTrailer := len(listDigestTrailers(header)) > 0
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
	for _, name := range listDigestTrailers(header) {
		if len(header.PeekAll(name)) == 0 {
			return frontend.NewBadRequest("invalid_digest", "the announced %s trailer is missing; a proxy may have dropped it, so send it as a header", name)
		}
	}
	digests, err := parseDigests(header)
	for _, expected := range digests {
		actual := binary.BigEndian.AppendUint32(nil, checksum)
		if state := c[expected.algorithm]; state != nil {
			actual = state.Sum(nil)
		} else if expected.algorithm != algorithmCRC32C {
			return frontend.NewBadRequest("invalid_digest", "a %s trailer must be announced in the Trailer header", expected.headerName)
		}
		if !bytes.Equal(actual, expected.value) {
			return frontend.NewBadRequest("digest_mismatch", "the body's %s is :%s:, which differs from %s",
				expected.algorithm, base64.StdEncoding.EncodeToString(actual), expected.headerName)
		}
	}
	return err
}
