package protocol

import (
	"encoding/binary"

	"github.com/mipic/haystore/internal/cluster"
)

// CancelledKeyPrefix starts the keys of the permanent tombstones that refuse the binding of a needle.
const CancelledKeyPrefix = 'c'

// UnboundManifestTag is the TableWrite.GarbageTag of a cancelled manifest. Its parts are not deleted with it, because
// another attempt of the same upload may name them and be bound.
const UnboundManifestTag = "unbound manifest"

// The negative values of WriteOutcome.FailedCondition, from cluster version 6 on.
const (
	// BindingIsCancelled refuses a write that would bind a cancelled needle.
	BindingIsCancelled = -1 - iota
	// ObjectIsBound refuses a Cancellation of a needle that its key has, or has queued as garbage.
	ObjectIsBound
	// ContinuityIsLost refuses a Cancellation because the group may have lost the binding, or the key has too many versions since.
	ContinuityIsLost
	// AppendIsUnconfirmed refuses a write whose TableWrite.Append two stores have not confirmed in time.
	AppendIsUnconfirmed
)

// Cancellation refuses every later binding of an object, and queues it as garbage. It takes effect only if neither the row
// of TableWrite.Key, nor one of its versions, nor the row of PartKey has the object.
type Cancellation struct {
	// ObjectID is signed.
	ObjectID string `cbor:"ObjectID"`
	PartKey  []byte `cbor:"PartKey,omitempty"`
	// Since is from before the object's append.
	Since Continuity `cbor:"Since"`
}

// Continuity is a point in a history without a loss.
type Continuity struct {
	// ID, unless zero, stays the same for as long as the group loses no entry. Both halves of a split keep it.
	ID uint64 `cbor:"ID"`
	// Version is at most the number of every later KeyVersion.
	Version uint64 `cbor:"Version"`
}

// MakeCancelledKey returns the key of the tombstone of a Cancellation.
func MakeCancelledKey(needle cluster.NeedleKey) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{CancelledKeyPrefix}, uint64(needle.Volume)), uint64(needle.Sequence))
}
