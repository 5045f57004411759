package protocol

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// VersionRowPrefix starts the keys of the rows that hold a KeyVersion. The rest is the object's key without its first
// byte, a zero byte, and a number that ascends with the writes of that key.
const VersionRowPrefix = 'v'

// MarkerRowPrefix starts the keys of the rows that hide a key of a bucket's source.
const MarkerRowPrefix = 'x'

// VersionNumberBytes is the length of that number.
const VersionNumberBytes = 8

// VersionRetention exceeds the longest erase_deadline. A version is removed only once its bytes are purged too.
const VersionRetention = 31 * 24 * time.Hour

// ExpiredVersionsTag starts the TableWrite.GarbageTag that asks for the removal of old versions. The key of the first follows in hexadecimal.
const ExpiredVersionsTag = "versions "

// ChangeQueueOffset is added to the site in the keys of the queue of changes, which start like those of the garbage queue.
const ChangeQueueOffset = 2

// KeyChange says who makes a write of a key or of a bucket's settings. Unless it is zero, the table queues the change for
// the feeds and keeps a KeyVersion, from cluster version 6 on.
type KeyChange struct {
	UnixMilli int64        `cbor:"1,keyasint"`
	Tenant    string       `cbor:"2,keyasint,omitempty"`
	TokenName string       `cbor:"3,keyasint,omitempty"`
	Site      cluster.Site `cbor:"4,keyasint,omitempty"`
	// IsUpdate is set if the write keeps the content.
	IsUpdate bool `cbor:"5,keyasint,omitempty"`
	// IsForced outdates TableWrite.GuardKey although it has no row, because the bucket's source may have that key.
	IsForced bool `cbor:"6,keyasint,omitempty"`
	// IsCopy is set if the content comes from that source, and so is no upload.
	IsCopy bool `cbor:"7,keyasint,omitempty"`
}

// KeyVersion is what one write has removed from a key.
type KeyVersion struct {
	Change KeyChange `cbor:"1,keyasint"`
	// Tag, ObjectIDs and Value are those of the object's row. Value is empty if the write has removed only parts.
	Tag       string   `cbor:"2,keyasint,omitempty"`
	ObjectIDs []string `cbor:"3,keyasint,omitempty"`
	Value     []byte   `cbor:"4,keyasint,omitempty"`
	// PartIDs are the unused parts of a multipart upload, or the objects of a refused copy.
	PartIDs  []string `cbor:"5,keyasint,omitempty"`
	IsDelete bool     `cbor:"6,keyasint,omitempty"`
}

// MakeVersionKey takes the key of an object's row.
func MakeVersionKey(objectKey []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Concat([]byte{VersionRowPrefix}, objectKey[1:], []byte{0}), number)
}

// SplitVersionKey is the inverse of MakeVersionKey.
func SplitVersionKey(key []byte) (objectKey []byte, number uint64) {
	end := len(key) - VersionNumberBytes
	return slices.Concat([]byte{ObjectRowPrefix}, key[1:end-1]), binary.BigEndian.Uint64(key[end:])
}

// IsWrittenOnce reports whether no write repeats key, so that the delete of its row needs no tombstone of its own.
func IsWrittenOnce(key []byte) bool {
	return bytes.HasPrefix(key, []byte{GarbageKeyPrefix}) || bytes.HasPrefix(key, []byte{VersionRowPrefix})
}

// IsHistoryKey reports whether key is that of a version, a queued change, a timer or a sweep. TableStatus.RowCount omits those.
func IsHistoryKey(key []byte) bool {
	return len(key) > 1 && (key[0] == VersionRowPrefix || key[0] == GarbageKeyPrefix && key[1] >= ChangeQueueOffset ||
		key[0] == TimerRowPrefix || key[0] == TimerQueuePrefix || key[0] == SweepRowPrefix)
}
