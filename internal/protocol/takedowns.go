package protocol

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Calls of the name table's members to their site's directory.
var (
	// FollowTakedowns needs cluster version 6. It waits for at most TakedownPoll while no takedown follows the cursor.
	FollowTakedowns = NewDirectoryMethod[FollowTakedownsRequest, TakedownPage]("FollowTakedowns", AllowLocalDirectory|LeaderOnly|LongPoll)
	// FindDeletedNeedles returns those with a tombstone, and the needles of a NewEmptyObjectID that have a link. It is linearizable.
	FindDeletedNeedles = NewDirectoryMethod[[]cluster.NeedleKey, []cluster.NeedleKey]("FindDeletedNeedles", AllowLocalDirectory)
)

// AwaitTakedownSubscribers needs cluster version 6. It returns once each subscriber in the receiver's site has the
// takedowns that were committed there before the call, or has no lease.
var AwaitTakedownSubscribers = NewDirectoryMethod[Empty, Empty]("AwaitTakedownSubscribers", AllowRemoteDirectory|LeaderOnly)

const (
	// TakedownPoll bounds the wait of FollowTakedowns.
	TakedownPoll = time.Second
	// TakedownLease is how long a subscriber may rely on a last page, from when it sent the request. A takedown waits
	// that long for one that has failed. It exceeds two polls, after which the next page arrives at the latest.
	TakedownLease = 3 * time.Second
)

// FollowTakedownsRequest confirms that Subscriber has the takedowns up to Cursor, which is zero at first.
type FollowTakedownsRequest struct {
	Subscriber string          `cbor:"Subscriber"`
	Cursor     metadata.Cursor `cbor:"Cursor"`
}

// TakedownPage follows the request's cursor, or starts over if that is from another history.
type TakedownPage struct {
	// Needles have a takedown mark, or are those of empty objects that were taken down. Not all of them are deleted.
	Needles []metadata.TombstoneSet `cbor:"Needles,omitempty"`
	Cursor  metadata.Cursor         `cbor:"Cursor"`
	// HasMore is set unless the pages so far have every takedown that was committed before the request.
	HasMore bool `cbor:"HasMore,omitempty"`
}
