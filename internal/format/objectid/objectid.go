package objectid

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash"
	"strconv"
	"strings"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	// Length is the number of characters in an ID without an expiry.
	Length = volumeLength + 1 + 40
	// MaxLength bounds the IDs of every format version. An ID with an expiry has this length.
	MaxLength = 64
	// MaxSize is the largest object size that an ID can hold.
	MaxSize = 1<<40 - 1

	permanentVersion    = 1
	expiringVersion     = 2
	flagStoredMediaType = 1 << 0
	flagManifest        = 1 << 1
	flagTenantExpiring  = 1 << 6
	flagTenant          = 1 << 7
	tenantShift         = 2

	volumeLength  = 16
	macSize       = 10
	expiryOffset  = 8 + 15
	expirySize    = 4
	maxBinarySize = expiryOffset + expirySize + macSize
)

// ErrMalformed reports text that no version of the store has issued as an ID.
var ErrMalformed = errors.New("malformed object ID")

// ErrNewerVersion reports text that a newer build may have issued as an ID.
var ErrNewerVersion = errors.New("object ID has a newer format version than this build supports")

const base32Alphabet = "abcdefghijklmnopqrstuvwxyz234567"

var encoding = base32.NewEncoding(base32Alphabet).WithPadding(base32.NoPadding)

// ID is the identity of an object. Its fields are trustworthy only after Signer.Verify.
type ID struct {
	Needle cluster.NeedleKey
	// IsManifest means that the needle lists the object's parts.
	IsManifest bool
	Size       int64
	Checksum   uint32
	// Exactly one of MediaCode and MediaTypeLength is nonzero.
	MediaCode       uint8
	MediaTypeLength uint8
	// ExpiresUnix is when the object expires, or zero for never.
	ExpiresUnix uint32
	Tenant      cluster.TenantID
	MAC         [macSize]byte
}

// hasExpiry takes byte 0 of an ID.
func hasExpiry(format byte) bool {
	return format>>4 == expiringVersion || format >= flagTenant|flagTenantExpiring
}

func (id ID) getSignedSize() int {
	if id.ExpiresUnix != 0 {
		return expiryOffset + expirySize
	}
	return expiryOffset
}

func (id ID) encode() (encoded [maxBinarySize]byte) {
	binary.BigEndian.PutUint64(encoded[:], uint64(id.Needle.Volume))
	rest := encoded[8:]
	rest[0], rest[14] = permanentVersion<<4, id.MediaCode
	if id.ExpiresUnix != 0 {
		rest[0] = expiringVersion << 4
		binary.BigEndian.PutUint32(encoded[expiryOffset:], id.ExpiresUnix)
	}
	binary.BigEndian.PutUint32(rest[1:], uint32(id.Needle.Sequence))
	if id.Tenant != cluster.DefaultTenant {
		rest[0], rest[1] = flagTenant|byte(id.Tenant>>8)<<tenantShift, byte(id.Tenant)
		if id.ExpiresUnix != 0 {
			rest[0] |= flagTenantExpiring
		}
	}
	if id.MediaCode == 0 {
		rest[0] |= flagStoredMediaType
		rest[14] = id.MediaTypeLength
	}
	if id.IsManifest {
		rest[0] |= flagManifest
	}
	rest[5] = byte(id.Size >> 32)
	binary.BigEndian.PutUint32(rest[6:], uint32(id.Size))
	binary.BigEndian.PutUint32(rest[10:], id.Checksum)
	copy(encoded[id.getSignedSize():], id.MAC[:])
	return encoded
}

// AppendTo appends the ID's text to destination.
func (id ID) AppendTo(destination []byte) []byte {
	encoded := id.encode()
	destination = append(hex.AppendEncode(destination, encoded[:8]), '-')
	return encoding.AppendEncode(destination, encoded[8:id.getSignedSize()+macSize])
}

func (id ID) String() string { return string(id.AppendTo(make([]byte, 0, Length))) }

// FormatUnsigned returns the ID's text with a MAC of zero, which names the object but permits no request.
func (id ID) FormatUnsigned() string {
	clear(id.MAC[:])
	return id.String()
}

// AppendETag appends the object's strong entity tag: its CRC32C and size in hexadecimal.
func (id ID) AppendETag(destination []byte) []byte {
	var checksum [4]byte
	binary.BigEndian.PutUint32(checksum[:], id.Checksum)
	destination = append(hex.AppendEncode(append(destination, '"'), checksum[:]), '-')
	return append(strconv.AppendInt(destination, id.Size, 16), '"')
}

// digitValues maps the characters of an alphabet to their indexes, and all others to invalidDigit.
type digitValues [256]byte

const invalidDigit = 0xff

var hexValues, base32Values = newDigitValues("0123456789abcdef"), newDigitValues(base32Alphabet)

func newDigitValues(alphabet string) (values digitValues) {
	for character := range values {
		values[character] = byte(strings.IndexByte(alphabet, byte(character))) // -1 becomes invalidDigit
	}
	return values
}

// decodeDigits writes the whole bytes of text to destination, which must have room. Unlike the standard decoders it
// accepts only one spelling and does not allocate.
func decodeDigits[Text string | []byte](destination []byte, text Text, values *digitValues, digitBits uint) (isValid bool) {
	var pending, pendingBits uint
	for index := range len(text) {
		value := values[text[index]]
		if value == invalidDigit {
			return false
		}
		if pending, pendingBits = pending<<digitBits|uint(value), pendingBits+digitBits; pendingBits >= 8 {
			pendingBits -= 8
			destination[0], destination = byte(pending>>pendingBits), destination[1:]
		}
	}
	return true
}

// Parse decodes an ID without verifying its MAC. With ErrNewerVersion it returns the volume, which every version has.
func Parse[Text string | []byte](text Text) (ID, error) {
	var decoded [maxBinarySize]byte
	rest := decoded[8:]
	if len(text) < Length || len(text) > MaxLength || text[volumeLength] != '-' ||
		!decodeDigits(decoded[:8], text[:volumeLength], &hexValues, 4) || !decodeDigits(rest, text[volumeLength+1:], &base32Values, 5) {
		return ID{}, ErrMalformed
	}
	const paddingMask = 0b111
	isCanonical := len(text) == Length
	if hasExpiry(rest[0]) {
		isCanonical = len(text) == MaxLength && base32Values[text[MaxLength-1]]&paddingMask == 0
	}
	id, err := decodeBinary(&decoded)
	if err == nil && !isCanonical {
		return ID{}, ErrMalformed
	}
	return id, err
}

// decodeBinary is the inverse of ID.encode.
func decodeBinary(decoded *[maxBinarySize]byte) (ID, error) {
	volume, rest := cluster.VolumeID(binary.BigEndian.Uint64(decoded[:])), decoded[8:]
	if rest[0]>>4 > expiringVersion && rest[0]&flagTenant == 0 {
		return ID{Needle: cluster.NeedleKey{Volume: volume}}, ErrNewerVersion
	}
	id := ID{
		Needle:     cluster.NeedleKey{Volume: volume, Sequence: cluster.Sequence(binary.BigEndian.Uint32(rest[1:]))},
		IsManifest: rest[0]&flagManifest != 0,
		Size:       int64(rest[5])<<32 | int64(binary.BigEndian.Uint32(rest[6:])),
		Checksum:   binary.BigEndian.Uint32(rest[10:]),
	}
	if rest[0]&flagTenant != 0 {
		id.Tenant = (cluster.TenantID(rest[0]>>tenantShift)<<8 | cluster.TenantID(rest[1])) & cluster.MaxTenantID
		id.Needle.Sequence %= cluster.SequenceLimit
	}
	if rest[0]&flagStoredMediaType != 0 {
		id.MediaTypeLength = rest[14]
	} else {
		id.MediaCode = rest[14]
	}
	if hasExpiry(rest[0]) {
		id.ExpiresUnix = binary.BigEndian.Uint32(decoded[expiryOffset:])
	}
	id.MAC = [macSize]byte(decoded[id.getSignedSize():])
	if id.encode() != *decoded { // version 0, or fields that no ID has
		return ID{}, ErrMalformed
	}
	return id, nil
}

// Signer computes the MACs of one key. It is safe for concurrent use.
type Signer struct {
	states sync.Pool
}

// macState keeps the scratch space beside the hash, so that a MAC allocates nothing.
type macState struct {
	hash    hash.Hash
	encoded [maxBinarySize]byte
	digest  [sha256.Size]byte
}

// NewSigner returns the signer for the volumes of key's incarnation.
func NewSigner(key cluster.Key) *Signer {
	return &Signer{states: sync.Pool{New: func() any { return &macState{hash: hmac.New(sha256.New, key.Secret[:])} }}}
}

// Sign returns id with its MAC set.
func (s *Signer) Sign(id ID) ID {
	state := s.states.Get().(*macState)
	state.encoded = id.encode()
	state.hash.Reset()
	state.hash.Write(state.encoded[:id.getSignedSize()])
	copy(id.MAC[:], state.hash.Sum(state.digest[:0]))
	s.states.Put(state)
	return id
}

// Verify reports whether the key issued id.
func (s *Signer) Verify(id ID) bool {
	expected := s.Sign(id).MAC
	return hmac.Equal(expected[:], id.MAC[:])
}
