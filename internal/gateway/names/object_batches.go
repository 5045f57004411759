package names

import (
	"cmp"
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// Put is an entry of PutCopies.
type Put struct {
	Object    Object
	Condition Condition
}

var errNotSent = NewUnsentWriteError(errcode.Errorf(errcode.Unavailable, "an earlier write of the batch has failed"))

// PutCopies returns the result of PutObject for each of puts, which are objects of the bucket's source with distinct names.
// Those of one leader share a write, so CancelWrite reports an effect also for one whose own condition was false.
// A name whose NewSourceKeyID is taken down first gets its deletion marker.
func (c *Client) PutCopies(ctx context.Context, bucket Bucket, puts []Put) []error {
	transactions, results := make([]*transaction, len(puts)), make([]error, len(puts))
	var valid []*transaction
	var names []string
	for _, put := range puts {
		names = append(names, put.Object.Name)
	}
	takenDown, err := c.selectTakenDownInEitherSite(ctx, bucket, names)
	if err == nil {
		slices.Sort(takenDown)
		err = c.WriteMarkers(ctx, bucket, slices.Compact(takenDown))
	}
	if err != nil {
		return slices.Repeat([]error{NewUnsentWriteError(err)}, len(puts))
	}
	for index, put := range puts {
		put.Object.IsCopy = true
		t := newObjectWrite(bucket, put.Object.Name, encodeObject(bucket, put.Object), put.Condition)
		t.Change.IsCopy = true
		if transactions[index], t.refusal = t, checkObject(put.Object); t.refusal == nil {
			t.failure, valid = errNotSent, append(valid, t)
		}
	}
	_ = c.commitBatch(ctx, bucket, valid) // each transaction has the error of its own write
	for index, t := range transactions {
		results[index] = cmp.Or(t.failure, t.refusal)
	}
	return results
}

// recordFailure takes the result of the write of t, and passes it to the members that the write may have executed.
func (t *transaction) recordFailure(outcome protocol.WriteOutcome, err error) {
	t.failure = err
	for index, member := range t.members {
		if err != nil || index < len(outcome.BatchResults) {
			member.failure = err
		}
	}
}
