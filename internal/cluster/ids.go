// Package cluster defines the identifiers and records that all roles share. It performs no I/O.
package cluster

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
)

// Site is one of the two data centers.
type Site uint8

// The two sites.
const (
	SiteA Site = 0
	SiteB Site = 1
)

// GetPeer returns the other site.
func (s Site) GetPeer() Site { return s ^ 1 }

func (s Site) String() string { return string(rune('a' + s)) }

// MarshalText encodes the site as "a" or "b".
func (s Site) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText accepts "a" or "b" in either case.
func (s *Site) UnmarshalText(text []byte) error {
	switch string(text) {
	case "a", "A":
		*s = SiteA
	case "b", "B":
		*s = SiteB
	default:
		return fmt.Errorf("site is %q, expected \"a\" or \"b\"", text)
	}
	return nil
}

// Key authenticates object IDs. Each directory generates one when its state is created.
type Key struct {
	Site   Site     `json:"Site"`
	Secret [32]byte `json:"Secret"`
}

// Incarnation names one lifetime of a site's directory and the key that it generated:
// the site in bit 27 and a 27-bit fingerprint of the secret below it.
type Incarnation uint32

const (
	fingerprintBits = 27
	counterBits     = 36
)

// GenerateKey returns a random key whose incarnation is not zero, which stands for none.
func GenerateKey(site Site) Key {
	for key := (Key{Site: site}); ; {
		_, _ = rand.Read(key.Secret[:]) // documented never to fail
		if key.GetIncarnation() != 0 {
			return key
		}
	}
}

// GetIncarnation returns the name of the key.
func (k Key) GetIncarnation() Incarnation {
	digest := sha256.Sum256(k.Secret[:])
	fingerprint := binary.BigEndian.Uint32(digest[:]) >> (32 - fingerprintBits)
	return Incarnation(uint32(k.Site)<<fingerprintBits | fingerprint)
}

// GetSite returns the site of the directory.
func (i Incarnation) GetSite() Site { return Site(i >> fingerprintBits & 1) }

// VolumeID is the allocating directory's incarnation (28 bits) followed by a counter (36 bits), which is dense under one leader.
// It is never reissued, and it names the key that authenticates the volume's object IDs.
type VolumeID uint64

// VolumeCounterLimit exceeds the counter of every VolumeID.
const VolumeCounterLimit = 1 << counterBits

// NewVolumeID combines an incarnation and a counter below VolumeCounterLimit.
func NewVolumeID(incarnation Incarnation, counter uint64) VolumeID {
	return VolumeID(uint64(incarnation)<<counterBits | counter)
}

// GetIncarnation returns the incarnation that allocated the volume.
func (v VolumeID) GetIncarnation() Incarnation { return Incarnation(v >> counterBits) }

// GetCounter returns the volume's number within its incarnation.
func (v VolumeID) GetCounter() uint64 { return uint64(v) & (1<<counterBits - 1) }

// GetReadSite returns the site to which reads that are routed by ID go: the parity of the last hexadecimal digit's bits.
// Unlike the lowest bit, that splits volumes evenly even if only every second or fourth has images.
func (v VolumeID) GetReadSite() Site { return Site(bits.OnesCount64(uint64(v)&0xf) & 1) }

func (v VolumeID) String() string { return formatID(v) }

// Sequence is a needle's number within its volume, dense from zero. A count of needles has the same type.
type Sequence uint32

// MaxNeedleCount bounds the needles of one volume.
const MaxNeedleCount = 1 << 22

// NeedleKey identifies a needle in both sites and in every generation of its volume.
type NeedleKey struct {
	Volume   VolumeID `json:"Volume"`
	Sequence Sequence `json:"Sequence"`
}

func (k NeedleKey) String() string { return fmt.Sprintf("%s/%d", k.Volume, k.Sequence) }

// Random identifiers, which are never reused. Zero means none.
type (
	// ShardID identifies one replica or fragment file.
	ShardID uint64
	// DiskID identifies a formatted disk. A wiped disk gets a new one.
	DiskID uint64
	// ProcessID identifies one run of a node process.
	ProcessID uint64
	// JobID identifies one attempt at a background job.
	JobID uint64
)

func (s ShardID) String() string   { return formatID(s) }
func (d DiskID) String() string    { return formatID(d) }
func (p ProcessID) String() string { return formatID(p) }
func (j JobID) String() string     { return formatID(j) }

// DeriveID returns the nonzero ID under which claimant keeps a disk whose own ID another disk has too.
func (d DiskID) DeriveID(claimant string) DiskID {
	digest := sha256.Sum256([]byte(d.String() + claimant))
	return DiskID(binary.BigEndian.Uint64(digest[:]) | 1)
}

// NewRandomID returns a nonzero identifier from the system's random source.
func NewRandomID[T ~uint64]() T {
	var random [8]byte
	for {
		_, _ = rand.Read(random[:]) // documented never to fail
		if id := binary.LittleEndian.Uint64(random[:]); id != 0 {
			return T(id)
		}
	}
}

func formatID[T ~uint64](id T) string { return fmt.Sprintf("%016x", uint64(id)) }
