package protocol

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
)

// Calls about appends that got no ID.
var (
	// DiscardAttempts commits the tombstones of attempts and the links to their volumes. It returns an outcome for each, and
	// does not wait for the other site.
	DiscardAttempts = NewDirectoryMethod[[]LosingAttempt, []AttemptOutcome]("DiscardAttempts", AllowLocalNode|LeaderOnly)
	// CheckAttempts compares attempts with the records of one shard, and returns an outcome for each.
	CheckAttempts = NewNodeMethod[CheckAttemptsRequest, []AttemptOutcome]("CheckAttempts", AllowLocalDirectory)
	// CheckTornTail reports whether a volume is known to have no live needle from a sequence number on.
	CheckTornTail = NewDirectoryMethod[cluster.NeedleKey, bool]("CheckTornTail", AllowLocalNode|LeaderOnly)
)

// MaxAttemptBatch bounds the request of DiscardAttempts.
const MaxAttemptBatch = 1000

// LosingAttempt is an append that its writer will never acknowledge.
type LosingAttempt struct {
	Attempt needle.Attempt `cbor:"Attempt"`
	// SuccessorVolume has a later attempt of the same upload. It is zero in a writer's request.
	SuccessorVolume cluster.VolumeID `cbor:"SuccessorVolume,omitempty"`
	// IsCommitted is set by a writer to which two stores in each site have confirmed the record.
	IsCommitted bool `cbor:"IsCommitted,omitempty"`
}

// AttemptOutcome says whether an attempt gets a tombstone. Of two stores' outcomes, the greater one applies.
type AttemptOutcome uint8

// The outcomes.
const (
	// AttemptUnverified asks for a retry, because no store could compare the attempt with its record.
	AttemptUnverified AttemptOutcome = iota
	AttemptDiscarded
	// AttemptKept means that the needle under the attempt's key may be acknowledged, so the writer's memory was rolled back.
	AttemptKept
	// AttemptSettled means that a store of the volume has the tombstone, where a restore finds it, or that none needs it.
	AttemptSettled
	// AttemptAbsent means that a write replica which may lag ends before the attempt. Only a store reports it, and it ranks as AttemptUnverified.
	AttemptAbsent
)

// CheckAttemptsRequest has attempts in the volume of Shard.
type CheckAttemptsRequest struct {
	Shard    metadata.ShardAddress `cbor:"Shard"`
	Attempts []needle.Attempt      `cbor:"Attempts"`
	// MayLag is set if the volume has three write replicas in the store's site.
	MayLag bool `cbor:"MayLag,omitempty"`
}

// MatchesLength reports whether a record of recordLength bytes may have the content. c.RecordLength excludes the attributes.
func (c ContentKey) MatchesLength(recordLength int64) bool {
	return recordLength >= c.RecordLength && recordLength <= c.RecordLength+maxAttributeGrowth
}

// maxAttributeGrowth bounds the length that the attributes of any writer add to a record.
const maxAttributeGrowth = (needle.MaxAttributeLength + needle.SumSize + needle.Alignment - 1) / needle.Alignment * needle.Alignment
