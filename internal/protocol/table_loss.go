package protocol

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
)

// AcceptNameLoss is an operator's decision to serve the names that are left in one range. It has no effect on a group that has lost none.
var AcceptNameLoss = NewDirectoryMethod[RangeKey, RangeBounds]("AcceptNameLoss", AllowNodes|LeaderOnly)

// ErrTableNotMerged has the code of any other retryable error, so that only its message identifies it.
var ErrTableNotMerged = errcode.Errorf(errcode.Unavailable, "the name table is new or was rolled back, and has not merged the other site's names yet")

// ErrNamesLost explains why a group serves nothing, and names the remedy.
var ErrNamesLost = errcode.Errorf(errcode.NamesLost, "the name table was restored, rolled back or created again, and may lack acknowledged writes: "+
	"bring back a current directory, or run \"haystore admin accept-name-loss\" to serve the names that are left")

// Keys of tombstones that describe the table's history. No client's key starts with their first byte.
const (
	// LossAcceptanceKey is written by AcceptNameLoss. In the outbox and the name log its Value is a LossAcceptance.
	LossAcceptanceKey = "\xffaccepted-loss"
	// RestoredVersionKey has the highest version at the start of a backup, and in a table the highest of a restore.
	RestoredVersionKey = "\xffrestored"
	// TrimmedVersionKey is only in a backup, which has the outcome of every write up to that version, but maybe not its tombstone.
	TrimmedVersionKey = "\xfftrimmed"
	// IncompleteRestoreKey replaces RestoredVersionKey if the restore may lack acknowledged writes.
	IncompleteRestoreKey = "\xffrestored-incompletely"
)

// IsExposedToLoss reports whether a lost overwrite or delete may have deleted the row's objects, which no takedown
// reveals. lossVersion is that of the tombstone of LossAcceptanceKey.
func (r TableRow) IsExposedToLoss(lossVersion uint64) bool {
	return r.Version < lossVersion || r.HasIDsFromBeforeLoss
}

// LossAcceptance tells a restore which of the logged rows were given up.
type LossAcceptance struct {
	Cause LossCause    `cbor:"Cause"`
	Site  cluster.Site `cbor:"Site"`
	// KeptVersion is the highest version of both groups before the acceptance.
	KeptVersion uint64 `cbor:"KeptVersion"`
}

// LossCause says which versions a LossAcceptance gives up.
type LossCause uint8

// The values are part of the name log's format.
const (
	// LossOfUnknownVersions follows an incomplete restore, or is accepted without the other site's rows.
	LossOfUnknownVersions LossCause = iota
	// LossByRollback gives up the versions above KeptVersion and below its own.
	LossByRollback
	// LossByCompleteRestore does so too, but there normally are none.
	LossByCompleteRestore
)
