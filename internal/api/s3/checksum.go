package s3

import (
	"cmp"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"math/big"
	"slices"
	"strings"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/gateway/names"
)

const (
	checksumPrefix             = "x-amz-checksum-"
	headerChecksumAlgorithm    = checksumPrefix + "algorithm"
	headerChecksumMode         = checksumPrefix + "mode"
	headerChecksumType         = checksumPrefix + "type"
	headerSDKChecksumAlgorithm = "x-amz-sdk-checksum-algorithm"

	// A composite checksum is that of the parts' checksums, followed by "-" and their count.
	checksumComposite  = "COMPOSITE"
	checksumFullObject = "FULL_OBJECT"

	nvmePolynomial = 0x9a6c9329ac4bc9b5
)

type checksumAlgorithm struct {
	name, header string
	newHash      func() hash.Hash
	// polynomial is that of a CRC, in reversed notation, and otherwise zero.
	polynomial uint64
}

var nvmeTable = crc64.MakeTable(nvmePolynomial)

var checksumAlgorithms = []*checksumAlgorithm{
	{"CRC32", checksumPrefix + "crc32", func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	{"CRC32C", checksumPrefix + "crc32c", func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc32.Castagnoli},
	{"CRC64NVME", checksumPrefix + "crc64nvme", func() hash.Hash { return crc64.New(nvmeTable) }, nvmePolynomial},
	{"SHA1", checksumPrefix + "sha1", sha1.New, 0},
	{"SHA256", checksumPrefix + "sha256", sha256.New, 0},
}

func listChecksumHeaders() (headers []string) {
	for _, algorithm := range checksumAlgorithms {
		headers = append(headers, algorithm.header)
	}
	return headers
}

// isEmptyContentChecksum reports whether a header has the checksum of no bytes.
func isEmptyContentChecksum(name, value string) bool {
	return slices.ContainsFunc(checksumAlgorithms, func(algorithm *checksumAlgorithm) bool {
		return algorithm.header == name && value == base64.StdEncoding.EncodeToString(algorithm.newHash().Sum(nil))
	})
}

// parseChecksumAlgorithm returns nil for an empty name.
func parseChecksumAlgorithm(name string) (algorithm *checksumAlgorithm, err error) {
	for _, candidate := range checksumAlgorithms {
		if strings.EqualFold(candidate.name, name) {
			return candidate, nil
		}
	}
	if name != "" {
		err = newNotImplemented("checksum algorithm %q", name)
	}
	return nil, err
}

// checksum is zero if there is none. Its value is in base64.
type checksum struct {
	algorithm *checksumAlgorithm
	value     string
}

func newChecksumMismatch(actual checksum) error {
	return newBadRequest("BadDigest", "the content's %s is %s, which differs from %s", actual.algorithm.name, actual.value, actual.algorithm.header)
}

// takeChecksumHeader removes the request's checksum field, and returns it.
func (r *request) takeChecksumHeader() (found checksum, _ error) {
	for _, algorithm := range checksumAlgorithms {
		if value, isPresent := r.header[algorithm.header]; isPresent {
			if found.algorithm != nil || value == "" || r.hasHeader(headerTrailer) {
				return found, newInvalidRequest("a request may have one %s field, which must not be empty", checksumPrefix)
			}
			found = checksum{algorithm, value}
			delete(r.header, algorithm.header)
		}
	}
	return found, nil
}

// parseBodyChecksum returns a checksum without a value if that follows in a trailer, or is only to be computed.
func (r *request) parseBodyChecksum() (checksum, error) {
	expected, err := r.takeChecksumHeader()
	if err == nil && expected.algorithm == nil {
		announced := strings.TrimPrefix(strings.ToLower(r.header[headerTrailer]), checksumPrefix)
		expected.algorithm, err = parseChecksumAlgorithm(cmp.Or(announced, r.header[headerSDKChecksumAlgorithm], r.header[headerChecksumAlgorithm]))
	}
	return expected, err
}

func (c checksum) getType() string {
	switch {
	case c.algorithm == nil:
		return ""
	case strings.Contains(c.value, "-"):
		return checksumComposite
	}
	return checksumFullObject
}

// toElement returns nil for the zero checksum.
func (c checksum) toElement() *element {
	if c.algorithm == nil {
		return nil
	}
	return &element{xml.Name{Local: "Checksum" + c.algorithm.name}, c.value}
}

func (r *request) addChecksumFields(sent checksum) {
	if sent.algorithm != nil {
		r.addField(sent.algorithm.header, sent.value)
		r.addField(headerChecksumType, sent.getType())
	}
}

// combineParts returns the checksum of an object whose parts all have one of this algorithm.
func (a *checksumAlgorithm) combineParts(parts []names.Part, checksumType string) (checksum, error) {
	composite, crc := a.newHash(), uint64(0)
	size := composite.Size()
	for _, part := range parts {
		stored := attributes(part.Attributes).getChecksum()
		digest, _ := base64.StdEncoding.DecodeString(stored.value) // a gateway has encoded it
		if stored.algorithm != a {
			return checksum{}, newInvalidRequest("part %d has no %s checksum", part.Number, a.name)
		}
		if composite.Write(digest); checksumType == checksumFullObject {
			crc = needle.ShiftCRC(crc, a.polynomial, 8*size, part.ID.Size) ^ new(big.Int).SetBytes(digest).Uint64()
		}
	}
	if checksumType == checksumFullObject {
		return checksum{a, base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, crc)[8-size:])}, nil
	}
	return checksum{a, fmt.Sprintf("%s-%d", base64.StdEncoding.EncodeToString(composite.Sum(nil)), len(parts))}, nil
}

// selectType validates the checksum type of a multipart upload, which may be empty for the default.
func (a *checksumAlgorithm) selectType(requested string) (string, error) {
	supported := []string{checksumComposite, checksumFullObject}
	switch a.polynomial {
	case 0:
		supported = supported[:1]
	case nvmePolynomial:
		supported = supported[1:]
	}
	if requested != "" && !slices.Contains(supported, requested) {
		return "", newInvalidRequest("%s is %q, but %s supports only %s", headerChecksumType, requested, a.name, strings.Join(supported, " and "))
	}
	return cmp.Or(requested, supported[0]), nil
}
