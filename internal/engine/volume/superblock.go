package volume

import (
	"encoding/binary"
	"fmt"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
)

// The superblock, with little-endian integers. Its magic, version and checksum keep their offsets in every version.
//
//	offset size
//	  0     3   magic "HSV"
//	  3     1   format version: 3 in a wide stripe, otherwise 2; in version 1, a write replica's records are packed
//	  4     1   form
//	  5     1   1 for a write replica, otherwise 0
//	  6     1   fragment number
//	  7     1   zero
//	  8     8   volume ID
//	 16     8   shard ID
//	 24     4   salt
//	 28     4   generation
//	 32     8   stripe ID
//	 40    20   the first five stripe bounds
//	 60     4   end sequence number      \
//	 64     4   number of dropped needles | zero for a write replica
//	 68     8   length of the record area |
//	 76     8   length of the trailer    /
//	 84     4   number of missing needles; zero in version 1
//	 88     4   expiry of the volume in Unix seconds, or zero
//	 92     8   process ID of the writer, or zero
//	100    24   further stripe bounds, or zero
//	124     4   CRC32C of bytes 0 to 123
const (
	superblockMagic   = "HSV"
	superblockVersion = 3
	// narrowSuperblockVersion is the last without further bounds, which builds of cluster version 5 read.
	narrowSuperblockVersion = 2
	superblockSize          = 128
	checksumSize            = 4

	// areaOffset is where the record area starts in the data file.
	areaOffset = 4096
	// maxFileBytes keeps arithmetic on lengths from a file far from overflow.
	maxFileBytes = 1 << 43
)

var endian = binary.LittleEndian

// superblock is written once. The extent of a write replica is not known then, so only its index file records it.
type superblock struct {
	version      byte
	info         cluster.ShardInfo
	layout       index.Layout
	end          cluster.Sequence
	droppedCount uint32
	areaBytes    int64
	trailerBytes int64
	// isSalvaged marks the substitute for a lost superblock, which is never written.
	isSalvaged bool
	// isSaltAmbiguous is set if several inferred salts are equally credible. info.Salt is zero then.
	isSaltAmbiguous bool
	// isSaltUnproven is set if uploaded content may have supplied an inferred salt.
	isSaltUnproven bool
	// isSaltDisputed is set if records verify with another salt too, and none is proven. The index may then lack intact needles.
	isSaltDisputed bool
}

// getRecordSalt returns the salt with which to verify the header at the start of record. If the salt is ambiguous, any
// header passes, and only the checksums of the content, which cover the key, identify a record.
func (s superblock) getRecordSalt(record []byte) uint32 {
	if !s.isSaltAmbiguous {
		return s.info.Salt
	}
	salt, _ := needle.InferSalt(record)
	return salt
}

func newSuperblock(info cluster.ShardInfo) superblock {
	version := byte(narrowSuperblockVersion)
	if info.Stripe.GetWidth() > cluster.NarrowWidth {
		version = superblockVersion
	}
	return superblock{version: version, info: info, layout: selectLayout(version, info.WriteReplica)}
}

func getBoundOffset(number int) int {
	if number <= cluster.NarrowWidth {
		return 40 + 4*number
	}
	return 100 + 4*(number-cluster.NarrowWidth-1)
}

func selectLayout(version byte, isWriteReplica bool) index.Layout {
	if version > 1 && isWriteReplica {
		return index.BlockAligned
	}
	return index.Packed
}

func (s superblock) hasKnownEnd() bool { return !s.info.WriteReplica && !s.isSalvaged }

func (s superblock) isParity() bool { return s.info.Form == cluster.ParityFragment }

func (s superblock) getFirst() cluster.Sequence {
	if s.info.Form == cluster.DataFragment {
		return s.info.Stripe.Bounds[s.info.Fragment]
	}
	return 0
}

func validateInfo(info cluster.ShardInfo) error {
	var isValid bool
	switch info.Form {
	case cluster.Replica:
		isValid = true
	case info.Stripe.GetForm(info.Fragment):
		isValid = !info.WriteReplica && int(info.Fragment) < info.Stripe.CountFragments()
	}
	if !isValid {
		return fmt.Errorf("copy %s has an invalid combination of form %d, fragment %d and WriteReplica %t", info.Shard, info.Form, info.Fragment, info.WriteReplica)
	}
	return nil
}

func (s superblock) encode() []byte {
	encoded := make([]byte, superblockSize)
	copy(encoded, superblockMagic)
	encoded[3], encoded[4], encoded[6] = s.version, byte(s.info.Form), s.info.Fragment
	if s.info.WriteReplica {
		encoded[5] = 1
	}
	endian.PutUint64(encoded[8:], uint64(s.info.Volume))
	endian.PutUint64(encoded[16:], uint64(s.info.Shard))
	endian.PutUint32(encoded[superblockSaltOffset:], s.info.Salt)
	endian.PutUint32(encoded[28:], s.info.Generation)
	endian.PutUint64(encoded[32:], uint64(s.info.Stripe.ID))
	for number, bound := range s.info.Stripe.Bounds {
		endian.PutUint32(encoded[getBoundOffset(number):], uint32(bound))
	}
	endian.PutUint32(encoded[60:], uint32(s.end))
	endian.PutUint32(encoded[64:], s.droppedCount)
	endian.PutUint64(encoded[68:], uint64(s.areaBytes))
	endian.PutUint64(encoded[76:], uint64(s.trailerBytes))
	endian.PutUint32(encoded[84:], s.info.MissingCount)
	endian.PutUint32(encoded[88:], s.info.ExpiresUnix)
	endian.PutUint64(encoded[92:], uint64(s.info.StoredWriter))
	return appendChecksum(encoded[:superblockSize-checksumSize])
}

// parseSuperblock verifies and decodes the superblock at the start of data.
func parseSuperblock(data []byte) (superblock, error) {
	encoded, err := verifyEnvelope("superblock", data[:min(len(data), superblockSize)], superblockMagic, superblockVersion, superblockSize)
	if err != nil {
		return superblock{}, err
	}
	s := superblock{
		info: cluster.ShardInfo{
			Form:         cluster.Form(encoded[4]),
			WriteReplica: encoded[5] == 1,
			Fragment:     encoded[6],
			Volume:       cluster.VolumeID(endian.Uint64(encoded[8:])),
			Shard:        cluster.ShardID(endian.Uint64(encoded[16:])),
			Salt:         endian.Uint32(encoded[superblockSaltOffset:]),
			Generation:   endian.Uint32(encoded[28:]),
			MissingCount: endian.Uint32(encoded[84:]),
			ExpiresUnix:  endian.Uint32(encoded[88:]),
			StoredWriter: cluster.ProcessID(endian.Uint64(encoded[92:])),
			Stripe:       cluster.Stripe{ID: cluster.JobID(endian.Uint64(encoded[32:]))},
		},
		version:      encoded[3],
		layout:       selectLayout(encoded[3], encoded[5] == 1),
		end:          cluster.Sequence(endian.Uint32(encoded[60:])),
		droppedCount: endian.Uint32(encoded[64:]),
		areaBytes:    int64(endian.Uint64(encoded[68:])),
		trailerBytes: int64(endian.Uint64(encoded[76:])),
	}
	for number := range s.info.Stripe.Bounds {
		s.info.Stripe.Bounds[number] = cluster.Sequence(endian.Uint32(encoded[getBoundOffset(number):]))
	}
	if err := validateInfo(s.info); err != nil {
		return superblock{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if s.end < s.getFirst() || uint64(s.areaBytes) > maxFileBytes || uint64(s.trailerBytes) > maxFileBytes ||
		(s.isParity() && s.trailerBytes < s.getChecksumTableBytes()) {
		return superblock{}, fmt.Errorf("%w: superblock has end %d, %d bytes of records and a trailer of %d", ErrCorrupt, s.end, s.areaBytes, s.trailerBytes)
	}
	return s, nil
}

func appendChecksum(body []byte) []byte {
	return endian.AppendUint32(body, needle.UpdateChecksum(0, body))
}

// verifyEnvelope checks the leading magic and version and the trailing checksum, and returns the bytes before the
// checksum. The checksum is checked first, so that a flipped bit is not mistaken for a newer version.
func verifyEnvelope(description string, encoded []byte, magic string, maxVersion byte, minimumSize int) ([]byte, error) {
	if len(encoded) < len(magic)+1+checksumSize || string(encoded[:len(magic)]) != magic {
		return nil, fmt.Errorf("%w: %s lacks the magic %q", ErrCorrupt, description, magic)
	}
	body := encoded[:len(encoded)-checksumSize]
	if needle.UpdateChecksum(0, body) != endian.Uint32(encoded[len(body):]) {
		return nil, fmt.Errorf("%w: %s has a checksum mismatch", ErrCorrupt, description)
	}
	if found := body[len(magic)]; found == 0 || found > maxVersion {
		return nil, fmt.Errorf("%w: %s has version %d, this build reads up to version %d", ErrUnknownVersion, description, found, maxVersion)
	}
	if len(encoded) < minimumSize {
		return nil, fmt.Errorf("%w: %s has %d bytes, expected at least %d", ErrCorrupt, description, len(encoded), minimumSize)
	}
	return body, nil
}
