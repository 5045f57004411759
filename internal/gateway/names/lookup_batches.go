package names

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/latency/requesttrace"
	"github.com/mipic/haystore/internal/protocol"
)

// A lookup is sent at once if its group has none in flight. The others share the next call, which begins after all of
// them, so a busy group gets few calls.

// maxBatchDelay bounds how long lookups wait for a slow call.
const maxBatchDelay = time.Millisecond

// lookupBatcher belongs to one group.
type lookupBatcher struct {
	mutex     sync.Mutex
	callCount int
	// forming is nil unless a batch waits for a call to end.
	forming *lookupBatch
}

type lookupBatch struct {
	lookups []protocol.ObjectLookup
	// witnessedKey is that of all lookups, so that one required version applies to them.
	witnessedKey []byte
	// isReady is closed when the batch stops forming, and isDone once response and err are set.
	isReady, isDone chan struct{}
	response        protocol.TableReadResponse
	err             error
}

// addLookup returns the batch and the index of lookup in it. Without a batch, the caller sends lookup and then calls endCall.
func (b *lookupBatcher) addLookup(lookup protocol.ObjectLookup, witnessedKey []byte) (batch *lookupBatch, index int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.callCount == 0 || b.forming != nil && !bytes.Equal(b.forming.witnessedKey, witnessedKey) {
		b.callCount++
		return nil, 0
	} else if b.forming == nil {
		b.forming = &lookupBatch{witnessedKey: witnessedKey, isReady: make(chan struct{}), isDone: make(chan struct{})}
	}
	batch = b.forming
	if batch.lookups = append(batch.lookups, lookup); len(batch.lookups) == protocol.MaxObjectLookups {
		b.releaseBatchLocked()
	}
	return batch, len(batch.lookups) - 1
}

func (b *lookupBatcher) releaseBatchLocked() {
	close(b.forming.isReady)
	b.forming, b.callCount = nil, b.callCount+1
}

func (b *lookupBatcher) endCall() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.callCount--; b.forming != nil {
		b.releaseBatchLocked()
	}
}

// awaitReadiness returns once batch takes no further lookup. The caller then sends it, and calls endCall.
func (b *lookupBatcher) awaitReadiness(batch *lookupBatch) {
	timer := time.NewTimer(maxBatchDelay)
	defer timer.Stop()
	select {
	case <-batch.isReady:
	case <-timer.C:
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.forming == batch {
			b.releaseBatchLocked()
		}
	}
}

// readObjectOrFence is a read of the two keys of lookup, which stops at the first row.
func (c *Client) readObjectOrFence(ctx context.Context, lookup protocol.ObjectLookup) (protocol.TableReadResponse, error) {
	readAlone := func() (protocol.TableReadResponse, error) {
		return c.readRange(ctx, lookup.Key, protocol.TableRead{Keys: [][]byte{lookup.Key, lookup.FenceKey}, StopsAtFirstRow: true})
	}
	if c.getClusterVersion() < cluster.Version6 {
		return readAlone()
	}
	batcher := &c.groups[c.site].FindGroup(lookup.Key).State.batcher
	witnessedKey, _ := c.witness.findRequirement(lookup.Key)
	batch, index := batcher.addLookup(lookup, witnessedKey)
	if batch == nil {
		defer batcher.endCall()
		return readAlone()
	} else if index == 0 {
		go c.sendBatch(batcher, batch)
	}
	startedAt := time.Now()
	select {
	case <-batch.isDone:
	case <-ctx.Done():
		return protocol.TableReadResponse{}, fmt.Errorf("wait for a batch of lookups: %w", context.Cause(ctx))
	}
	requesttrace.RecordStage(ctx, startedAt, func() string { return fmt.Sprintf("name table batch of %d lookups", len(batch.lookups)) })
	if batch.err != nil {
		return protocol.TableReadResponse{}, batch.err
	} else if slices.Contains(batch.response.DeferredIndexes, index) {
		return readAlone()
	}
	return protocol.TableReadResponse{Rows: []protocol.TableRow{batch.response.Rows[index], {Tag: batch.response.FenceTags[index]}}}, nil
}

func (c *Client) sendBatch(batcher *lookupBatcher, batch *lookupBatch) {
	batcher.awaitReadiness(batch)
	batch.response, batch.err = c.readRange(context.Background(), batch.lookups[0].Key, protocol.TableRead{Lookups: batch.lookups})
	if count := len(batch.lookups); batch.err == nil && (len(batch.response.Rows) != count || len(batch.response.FenceTags) != count) {
		batch.err = fmt.Errorf("the name table has answered %d of %d lookups", len(batch.response.Rows), count)
	}
	batcher.endCall()
	close(batch.isDone)
}
