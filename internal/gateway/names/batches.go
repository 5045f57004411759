package names

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// maxConcurrentBatches bounds the writes in progress for one call of commitBatch.
const maxConcurrentBatches = 64

// commitBatch commits independent transactions, which change distinct rows, in one write for each range and home site.
// It sets the refusal of each. After an error, any of them may have taken effect.
func (c *Client) commitBatch(ctx context.Context, bucket Bucket, transactions []*transaction) error {
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(maxConcurrentBatches)
	batchSize := 1 // members of cluster version 5 lack protocol.WriteTableBatch
	if c.getClusterVersion() >= cluster.Version6 {
		batchSize = protocol.MaxTableBatch
	}
	for _, shared := range c.groupByLeader(ctx, transactions) {
		for batch := range slices.Chunk(shared, batchSize) {
			writes.Go(func() error { return c.commitWithOneLeader(ctx, bucket, batch) })
		}
	}
	return writes.Wait()
}

func (c *Client) groupByLeader(ctx context.Context, transactions []*transaction) (groups [][]*transaction) {
	indexByLeader := map[*group]int{}
	for _, t := range transactions {
		leader := c.groups[t.Hash.GetHomeSite()].LocateGroup(ctx, t.Key).State
		if _, exists := indexByLeader[leader]; !exists {
			indexByLeader[leader], groups = len(groups), append(groups, nil)
		}
		groups[indexByLeader[leader]] = append(groups[indexByLeader[leader]], t)
	}
	return groups
}

func (c *Client) commitWithOneLeader(ctx context.Context, bucket Bucket, batch []*transaction) error {
	for len(batch) > 1 {
		joined := &transaction{TableWrite: protocol.TableWrite{Key: batch[0].Key, Hash: batch[0].Hash}, ignoresFence: batch[0].ignoresFence, dependsOnRules: batch[0].dependsOnRules}
		for _, t := range batch {
			joined.batch, joined.dependsOnSource = append(joined.batch, t.TableWrite), joined.dependsOnSource || t.dependsOnSource
		}
		joined.members, joined.Change.IsCopy = batch, batch[0].Change.IsCopy
		outcome, err := c.sendTransaction(ctx, bucket, joined)
		if exceeded, isExceeded := errors.AsType[rangeExceededError](err); isExceeded {
			return c.commitAcrossBounds(ctx, bucket, batch, exceeded.bounds)
		} else if err != nil {
			return err
		} else if count := len(outcome.BatchResults); count == 0 || count > len(batch) {
			return errors.New("the name table has answered a batch with a wrong number of results")
		}
		for index, failedCondition := range outcome.BatchResults {
			batch[index].recordResult(failedCondition)
		}
		batch = batch[len(outcome.BatchResults):]
	}
	if len(batch) == 0 {
		return nil
	}
	_, err := c.sendTransaction(ctx, bucket, batch[0])
	return err
}

// commitAcrossBounds takes a batch of which bounds has the first key, but not all.
func (c *Client) commitAcrossBounds(ctx context.Context, bucket Bucket, batch []*transaction, bounds protocol.RangeBounds) error {
	var inside, outside []*transaction
	for _, t := range batch {
		if bounds.ContainsKey(t.Key) {
			inside = append(inside, t)
		} else {
			outside = append(outside, t)
		}
	}
	if len(inside) == 0 || len(outside) == 0 {
		return errors.New("the name table has refused a batch for bounds that do not divide it")
	}
	writes, ctx := errgroup.WithContext(ctx)
	writes.Go(func() error { return c.commitWithOneLeader(ctx, bucket, inside) })
	writes.Go(func() error { return c.commitBatch(ctx, bucket, outside) })
	return writes.Wait()
}

// DeleteObjects implements Table.
func (c *Client) DeleteObjects(ctx context.Context, bucket Bucket, deletions []Deletion) ([]error, error) {
	// A name that has several conditions takes one round for each.
	var rounds [][]*transaction
	transactions, roundCounts := map[Deletion]*transaction{}, map[string]int{}
	for _, deletion := range deletions {
		if transactions[deletion] != nil {
			continue
		}
		t := newDeletion(bucket, deletion.Name, deletion.Condition)
		transactions[deletion] = t
		if t.refusal = checkName(deletion.Name, MaxNameBytes); t.refusal != nil {
			continue
		}
		round := roundCounts[deletion.Name]
		if round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round], roundCounts[deletion.Name] = append(rounds[round], t), round+1
	}
	for _, round := range rounds {
		if err := c.commitBatch(ctx, bucket, round); err != nil {
			return nil, err
		}
	}
	refusals := make([]error, len(deletions))
	for index, deletion := range deletions {
		refusals[index] = transactions[deletion].refusal
	}
	return refusals, nil
}
