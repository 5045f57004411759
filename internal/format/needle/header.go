package needle

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/mipic/haystore/internal/cluster"
)

// ErrCorrupt is wrapped by every error that reports bytes which fail verification.
var ErrCorrupt = errors.New("corrupt data")

// Kind says what a needle's content is.
type Kind uint8

// The kinds of needle.
const (
	// KindObject holds a whole object.
	KindObject Kind = iota
	// KindManifest lists the parts of a large object.
	KindManifest
	// KindPart holds one part. It has no object ID.
	KindPart
)

// Header describes a record, and holds every field of the object's ID apart from the MAC.
type Header struct {
	Key       cluster.NeedleKey `cbor:"Key"`
	Kind      Kind              `cbor:"Kind"`
	MediaCode uint8             `cbor:"MediaCode"`
	Layout    Layout            `cbor:"Layout"`
	// ObjectSize and ObjectChecksum describe the content, or for a manifest the whole object.
	ObjectSize      int64  `cbor:"ObjectSize"`
	ObjectChecksum  uint32 `cbor:"ObjectChecksum"`
	UploadUnixMilli int64  `cbor:"UploadUnixMilli"`
	// ExpiresUnix is when the object expires, or zero for never.
	ExpiresUnix uint32           `cbor:"ExpiresUnix,omitempty"`
	Tenant      cluster.TenantID `cbor:"Tenant,omitempty"`
}

const (
	magic         = "NDL"
	formatVersion = 1
	// expiringVersion has the low byte of the expiry at offset 7, and the others above the object size.
	expiringVersion = 2
	// attributesVersion also has the length of the attributes, in the two high bytes of the upload time.
	attributesVersion = 3
	// tenantVersion also has a tenant ID, in the high four bits of the kind and the high byte of the sequence number.
	tenantVersion  = 4
	kindBits       = 4
	objectSizeBits = 40
	headerSumStart = HeaderSize - SumSize
)

var endian = binary.LittleEndian

func (h Header) encode(record []byte, salt uint32) {
	copy(record, magic)
	record[3], record[4], record[5] = formatVersion, byte(h.Kind), h.MediaCode
	record[6], record[7] = h.GetLengthByte(), byte(h.ExpiresUnix)
	if h.ExpiresUnix != 0 {
		record[3] = expiringVersion
	}
	endian.PutUint64(record[8:], uint64(h.Key.Volume))
	endian.PutUint32(record[16:], uint32(h.Key.Sequence))
	endian.PutUint32(record[20:], uint32(h.Layout.ContentLength))
	endian.PutUint64(record[24:], uint64(h.ObjectSize)|uint64(h.ExpiresUnix>>8)<<objectSizeBits)
	endian.PutUint32(record[32:], h.ObjectChecksum)
	endian.PutUint64(record[36:], uint64(h.UploadUnixMilli))
	if h.Layout.AttributeLength > 0 {
		record[3] = attributesVersion
		endian.PutUint16(record[42:], uint16(h.Layout.AttributeLength))
	}
	if h.Tenant != cluster.DefaultTenant {
		record[3], record[4], record[19] = tenantVersion, byte(h.Tenant>>8)<<kindBits|byte(h.Kind), byte(h.Tenant)
		endian.PutUint16(record[42:], uint16(h.Layout.AttributeLength))
	}
	endian.PutUint32(record[headerSumStart:], UpdateChecksum(salt, record[:headerSumStart]))
}

// errNoHeader is preallocated because a scan for the next record meets it at every aligned offset.
var errNoHeader = fmt.Errorf("%w: no header magic", ErrCorrupt)

// ParseHeader verifies and decodes the header at the start of record.
func ParseHeader(record []byte, salt uint32) (Header, error) {
	if len(record) < HeaderSize || string(record[:len(magic)]) != magic {
		return Header{}, errNoHeader
	}
	if UpdateChecksum(salt, record[:headerSumStart]) != endian.Uint32(record[headerSumStart:]) {
		return Header{}, fmt.Errorf("%w: header checksum mismatch", ErrCorrupt)
	}
	if record[3] < formatVersion || record[3] > tenantVersion {
		return Header{}, fmt.Errorf("needle has format version %d, this build reads up to version %d", record[3], tenantVersion)
	}
	header := Header{
		Key: cluster.NeedleKey{
			Volume:   cluster.VolumeID(endian.Uint64(record[8:])),
			Sequence: cluster.Sequence(endian.Uint32(record[16:])),
		},
		Kind:            Kind(record[4]),
		MediaCode:       record[5],
		Layout:          Layout{ContentLength: int(endian.Uint32(record[20:])), MediaTypeLength: GetSectionLength(record[5], record[6])},
		ObjectSize:      int64(endian.Uint64(record[24:])),
		ObjectChecksum:  endian.Uint32(record[32:]),
		UploadUnixMilli: int64(endian.Uint64(record[36:])),
	}
	if record[3] >= expiringVersion {
		header.ExpiresUnix = uint32(header.ObjectSize>>objectSizeBits)<<8 | uint32(record[7])
		header.ObjectSize &= 1<<objectSizeBits - 1
	}
	if record[3] == tenantVersion {
		header.Tenant = cluster.TenantID(record[4]>>kindBits)<<8 | cluster.TenantID(record[19])
		header.Kind &= 1<<kindBits - 1
		header.Key.Sequence %= cluster.SequenceLimit
	}
	if record[3] >= attributesVersion {
		header.Layout.AttributeLength, header.UploadUnixMilli = int(endian.Uint16(record[42:])), header.UploadUnixMilli<<16>>16
	}
	if header.Kind > KindPart || header.Layout.ContentLength > MaxContentLength || header.Layout.AttributeLength > MaxAttributeLength {
		return Header{}, fmt.Errorf("%w: header has kind %d and layout %+v", ErrCorrupt, header.Kind, header.Layout)
	}
	return header, nil
}
