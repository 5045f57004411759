package names

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rangemap"
)

// ErrRulesOutdated refuses a write that an earlier generation of its bucket has decided.
var ErrRulesOutdated = NewUnsentWriteError(errcode.Errorf(errcode.Unavailable, "the bucket has changed since its lifecycle rules were read"))

// Candidate is one version of an object or an upload, for lifecycle rules to examine.
type Candidate struct {
	BucketName string
	// Object has no IDs. For an upload it has only the Name, the Version, and the start as ModifiedAt.
	Object   Object
	UploadID string

	// bucketID is zero if the row is absent. takenUnixMilli is that of a protocol.DueTimer.
	bucketID, takenUnixMilli uint64
	rowKey                   []byte
}

// NewUncopiedCandidate takes an object of bucket.Source.
func NewUncopiedCandidate(bucket Bucket, object Object) Candidate {
	return Candidate{BucketName: bucket.Name, Object: object, bucketID: bucket.ID}
}

func decodeCandidate(bucketName, name string, row protocol.TableRow) (Candidate, error) {
	candidate := Candidate{BucketName: bucketName, Object: Object{Name: name}, rowKey: row.Key}
	if row.Version == 0 {
		return candidate, nil
	}
	var err error
	candidate.Object, candidate.bucketID, err = decodeObject(name, row)
	if candidate.Object.Version, candidate.Object.Attributes = row.Version, nil; row.Key[0] == prefixUpload {
		candidate.bucketID, candidate.UploadID = binary.BigEndian.Uint64(row.Key[1:]), string(row.Key[len(row.Key)-uploadIDLength:])
	}
	return candidate, err
}

func (c Candidate) findExpiry(bucket Bucket) Expiry {
	switch {
	case c.bucketID != bucket.ID:
		return Expiry{}
	case c.UploadID != "":
		return bucket.Lifecycle.FindAbort(Upload{Name: c.Object.Name, CreatedAt: c.Object.ModifiedAt})
	}
	return bucket.Lifecycle.FindExpiry(c.Object)
}

// convertDueTime returns protocol.RowTimer.DueUnixMilli.
func convertDueTime(due time.Time) uint64 {
	if due.IsZero() {
		return 0
	}
	return uint64(max(due.UnixMilli(), 1))
}

// addTimers returns write with a timer for each object or upload that it stores and that a rule of bucket selects.
func addTimers(bucket Bucket, write protocol.TableWrite) protocol.TableWrite {
	if len(bucket.Lifecycle) == 0 {
		return write
	}
	for _, row := range write.Rows {
		if row.IsDeleted || row.Key[0] != prefixObject && row.Key[0] != prefixUpload {
			continue
		}
		row.Version, row.ObjectIDs = 1, nil
		candidate, _ := decodeCandidate(bucket.Name, string(write.Key[len(makeObjectKey(bucket.Name, "")):]), row) // this client has encoded it
		if due := candidate.findExpiry(bucket).Time; !due.IsZero() {
			write.Timers = append(slices.Clip(write.Timers), protocol.RowTimer{Key: row.Key, DueUnixMilli: convertDueTime(due)})
		}
	}
	return write
}

// TakeDueWork returns a batch of the rows whose timers are due at elapsedTime, in the range with firstKey. The range's
// leader hands them out again unless ApplyLifecycle or SaveSweep follows.
func (c *Client) TakeDueWork(ctx context.Context, firstKey []byte, elapsedTime time.Time) (candidates []Candidate, sweeps []Sweep, _ error) {
	timers, err := rangemap.Call(ctx, c.groups[c.site], firstKey, protocol.TakeDueTimers, protocol.DueTimerQuery{Key: firstKey, UnixMilli: convertDueTime(elapsedTime)})
	isTaken := map[string]bool{} // a batch may change a row only once
	for _, timer := range timers {
		if isTaken[string(timer.Row.Key)] {
			continue
		}
		if isTaken[string(timer.Row.Key)] = true; timer.Row.Key[0] == prefixSweep {
			sweep, err := decodeSweep(timer)
			if err != nil {
				return nil, nil, err
			}
			sweeps = append(sweeps, sweep)
			continue
		}
		bucketName, name, _ := strings.Cut(string(timer.OwnerKey[1:]), "\x00")
		candidate, err := decodeCandidate(bucketName, name, timer.Row)
		if err != nil {
			return nil, nil, err
		}
		candidate.takenUnixMilli = timer.DueUnixMilli
		candidates = append(candidates, candidate)
	}
	return candidates, sweeps, err
}

// ApplyLifecycle removes the candidates that bucket's rules have ended by elapsedTime, and corrects the timers of the
// others. It skips a candidate that has been written since it was read. bucket must have been read after the candidates,
// and has only its Name if it is absent. The errors include ErrRulesOutdated.
func (c *Client) ApplyLifecycle(ctx context.Context, bucket Bucket, candidates []Candidate, elapsedTime time.Time) (objectCount, uploadCount int, _ error) {
	var removals, timers, orphans []*transaction
	for _, candidate := range candidates {
		switch expiry := candidate.findExpiry(bucket); {
		case expiry.IsDue(elapsedTime):
			removals = append(removals, newRemoval(bucket, candidate))
		case candidate.bucketID != bucket.ID || candidate.bucketID == 0:
			t := newTimerWrite(bucket, candidate, time.Time{})
			t.ignoresFence, orphans = true, append(orphans, t)
		case candidate.Object.Source == nil && (!expiry.Time.IsZero() || candidate.takenUnixMilli != 0):
			timers = append(timers, newTimerWrite(bucket, candidate, expiry.Time))
		}
	}
	if err := c.commitBatch(ctx, bucket, removals); err != nil {
		return 0, 0, err
	}
	for _, t := range removals {
		if t.refusal == nil && bytes.Equal(t.Rows[0].Key, t.Key) {
			objectCount++
		} else if t.refusal == nil {
			uploadCount++
		}
	}
	return objectCount, uploadCount, cmp.Or(c.commitBatch(ctx, bucket, timers), c.commitBatch(ctx, bucket, orphans))
}

func newRemoval(bucket Bucket, candidate Candidate) (t *transaction) {
	if object := candidate.Object; candidate.UploadID != "" {
		t = newAbort(bucket, object.Name, candidate.UploadID)
	} else {
		t = newDeletion(bucket, object.Name, NewUnchangedCondition(object)) // without IDs, that compares the Version
	}
	if t.ignoresFence, t.dependsOnRules = false, true; candidate.takenUnixMilli != 0 {
		t.Timers = []protocol.RowTimer{{Key: candidate.rowKey, TakenUnixMilli: candidate.takenUnixMilli}}
	}
	return t
}

func newTimerWrite(bucket Bucket, candidate Candidate, due time.Time) *transaction {
	t := newTransaction(bucket, candidate.Object.Name)
	t.dependsOnRules = true
	t.Timers = []protocol.RowTimer{{Key: candidate.rowKey, DueUnixMilli: convertDueTime(due), TakenUnixMilli: candidate.takenUnixMilli}}
	condition := protocol.TableCondition{Kind: protocol.RowExists, Key: candidate.rowKey, Version: candidate.Object.Version}
	if condition.Version == 0 {
		condition.Kind = protocol.RowIsAbsent
	}
	t.addCondition(condition, ErrPreconditionFailed)
	return t
}
