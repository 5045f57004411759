package names

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// transaction is a write of the rows of one name.
type transaction struct {
	protocol.TableWrite
	bucket Bucket
	name   string
	// dependsOnSource is set if a condition is about an object, which the bucket's source may have.
	dependsOnSource bool
	// dependsOnRules is set if the bucket's Lifecycle has decided the write.
	dependsOnRules bool
	// batch has the protocol.TableBatch.Transactions, if it stands for those of several names.
	batch []protocol.TableWrite
	// ignoresFence is set for a write that may follow the deletion of its bucket.
	ignoresFence bool
	// failures has the error for each condition, and refusal is that of the false one.
	failures []error
	refusal  error
	// failure is the error of the last write that included the transaction. members are those of batch.
	failure error
	members []*transaction
}

func newTransaction(bucket Bucket, name string, rows ...protocol.TableRow) *transaction {
	return &transaction{TableWrite: protocol.TableWrite{Key: makeObjectKey(bucket.Name, name), Hash: hashName(bucket.Name, name), Rows: rows}, bucket: bucket, name: name}
}

// recordResult takes a one-based index into t.Conditions, or zero.
func (t *transaction) recordResult(failedCondition int) {
	if failedCondition > 0 {
		t.refusal = t.failures[failedCondition-1]
	}
}

func (t *transaction) addCondition(condition protocol.TableCondition, failure error) {
	t.Conditions, t.failures = append(t.Conditions, condition), append(t.failures, failure)
}

// NewUnchangedCondition holds while the name has the content of object. An overwrite with equal bytes has its ETag, but
// other IDs. An empty object has only its Version.
func NewUnchangedCondition(object Object) Condition {
	if object.Source != nil {
		return Condition{IfState: Unwritten}
	} else if len(object.IDs) > 0 {
		return Condition{IfETag: object.ETag, IfID: object.IDs[0]}
	}
	return Condition{IfETag: object.ETag, IfVersion: object.Version}
}

// RequiresObject reports whether the condition gives ErrObjectNotFound for an absent name.
func (c Condition) RequiresObject() bool { return c.IfPresent || c.IfETag != "" || c.IfVersion != 0 }

func (t *transaction) addObjectCondition(key []byte, condition Condition) {
	if t.dependsOnSource = condition != (Condition{}); condition.IfState != 0 {
		t.addStateCondition(condition.IfState)
	}
	if condition.RequiresObject() {
		t.addCondition(protocol.TableCondition{Kind: protocol.RowExists, Key: key}, ErrObjectNotFound)
	}
	if condition.IfETag != "" {
		t.addCondition(protocol.TableCondition{Kind: protocol.TagEquals, Key: key, Tag: condition.IfETag}, ErrPreconditionFailed)
	}
	if condition.IfID != (objectid.ID{}) {
		t.addCondition(protocol.TableCondition{Kind: protocol.HasObjectID, Key: key, Tag: condition.IfID.String()}, ErrPreconditionFailed)
	}
	if condition.IfVersion != 0 {
		t.addCondition(protocol.TableCondition{Kind: protocol.RowExists, Key: key, Version: condition.IfVersion}, ErrPreconditionFailed)
	}
	if condition.IfAbsent {
		t.addCondition(protocol.TableCondition{Kind: protocol.RowIsAbsent, Key: key}, ErrPreconditionFailed)
	}
}

func (c *Client) commitTransaction(ctx context.Context, bucket Bucket, t *transaction) error {
	_, err := c.sendTransaction(ctx, bucket, t)
	return cmp.Or(err, t.refusal)
}

// sendTransaction sets t.refusal. It puts the condition on the bucket's fence before those of t.
func (c *Client) sendTransaction(ctx context.Context, bucket Bucket, t *transaction) (outcome protocol.WriteOutcome, err error) {
	defer func() { t.recordFailure(outcome, err) }()
	t.Change = c.describeChange(ctx, bucket, t.Change)
	if t.ignoresFence {
		outcome, err := c.writeLinkedRows(ctx, t.TableWrite, t.batch)
		t.recordResult(outcome.FailedCondition)
		return outcome, err
	}
	ctx, cancel := context.WithTimeout(ctx, conflictTimeout)
	defer cancel()
	for source := bucket.Source; ; {
		if t.dependsOnSource && bucket.Source.invalidatesConditions(source) {
			return protocol.WriteOutcome{}, ErrKeyStateChanged
		}
		t.Change.IsForced = bucket.Source != nil && !t.Change.IsCopy
		write, batch := addTimers(bucket, addDeletionMarkers(bucket, t.TableWrite)), slices.Clone(t.batch)
		for index := range batch {
			batch[index] = addTimers(bucket, addDeletionMarkers(bucket, batch[index]))
		}
		write.Conditions = append([]protocol.TableCondition{newFenceCondition(bucket, t.Hash)}, t.Conditions...)
		outcome, err := c.writeLinkedRows(ctx, write, batch)
		if err != nil || outcome.FailedCondition != 1 {
			t.recordResult(outcome.FailedCondition - 1)
			return outcome, err
		}
		if bucket, err = c.advanceGeneration(ctx, bucket); err != nil {
			return outcome, NewUnsentWriteError(err) // hides the pending write of the bucket's row: t itself was refused
		} else if t.dependsOnRules {
			return outcome, ErrRulesOutdated
		}
	}
}

func checkObject(object Object) error {
	return cmp.Or(checkName(object.Name, MaxNameBytes), checkMetadata(object.ETag, object.Attributes), checkTags(object.Tags),
		checkRange("the number of IDs", len(object.IDs), 0, MaxPartNumber))
}

// PutObject implements Table.
func (c *Client) PutObject(ctx context.Context, bucket Bucket, object Object, condition Condition) error {
	if err := checkObject(object); err != nil {
		return err
	}
	return c.commitTransaction(ctx, bucket, newObjectWrite(bucket, object.Name, encodeObject(bucket, object), condition))
}

// UpdateObject implements Table.
func (c *Client) UpdateObject(ctx context.Context, bucket Bucket, object Object) error {
	if err := checkObject(object); err != nil {
		return err
	} else if object.Version == 0 {
		return fmt.Errorf("%w: the object has no Version, expected a result of GetObject", ErrInvalidArgument)
	}
	// The version alone would not do, because it may be issued again after a loss in both sites.
	condition := NewUnchangedCondition(object)
	condition.IfVersion = object.Version
	object.IsCopy = false
	row := encodeObject(bucket, object)
	t := newTransaction(bucket, object.Name, row)
	t.Change.IsUpdate = true
	t.addObjectCondition(row.Key, condition)
	t.dependsOnSource = false // it needs the row
	return c.commitTransaction(ctx, bucket, t)
}

// DeleteObject implements Table.
func (c *Client) DeleteObject(ctx context.Context, bucket Bucket, name string, condition Condition) error {
	if err := checkName(name, MaxNameBytes); err != nil {
		return err
	}
	return c.commitTransaction(ctx, bucket, newDeletion(bucket, name, condition))
}

func newDeletion(bucket Bucket, name string, condition Condition) *transaction {
	return newObjectWrite(bucket, name, protocol.TableRow{Key: makeObjectKey(bucket.Name, name), IsDeleted: true}, condition)
}

func newObjectWrite(bucket Bucket, name string, row protocol.TableRow, condition Condition) *transaction {
	t := newTransaction(bucket, name, row)
	t.GuardKey = row.Key // if a rollback loses this write, UpdateObject may keep the IDs that it has queued
	if len(row.ObjectIDs) > 0 {
		t.UploadGroup = newUploadGroup(bucket, name)
	}
	t.addObjectCondition(row.Key, condition)
	return t
}
