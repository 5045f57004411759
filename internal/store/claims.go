package store

import (
	"sync"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/volume"
)

// maxEndedClaims bounds the table to about 2 MB. Older claims are forgotten.
const maxEndedClaims = 1 << 14

// claimTable orders the creation of each shard against fences and removal orders, so that a shard is created at
// most once and never after either. Requests to create a shard name one process, so the table need not outlive
// the process.
//
// For a volume as old as that of a forgotten claim, the store acts like a restarted one: it creates no write replica, and
// answers a fence only from its files. It does admit builds, because a late one costs only space.
type claimTable struct {
	mutex  sync.Mutex
	claims map[cluster.ShardID]claim
	// ended lists the claims without a writer, oldest first.
	ended []volume.Name
	// forgottenEnds has, for each incarnation, one more than the highest volume counter of a forgotten claim.
	forgottenEnds map[cluster.Incarnation]uint64
	isClosed      bool
	// writers counts the claims that have a writer.
	writers sync.WaitGroup
}

type claim struct {
	// writer is set from before the shard's file is created until the last write to it has returned.
	writer shardWriter
	// acknowledgedCount is the final result of stopWrites, once writer is nil.
	acknowledgedCount cluster.Sequence
	// receivedCount is the final one of an appender.
	receivedCount cluster.Sequence
	// isForgotten means that acknowledgedCount is unknown.
	isForgotten bool
}

// shardWriter is an append stream or a build.
type shardWriter interface {
	// stopWrites does not wait for the disk. It returns the number of needles that were acknowledged, which
	// never rises afterwards. It may be repeated.
	stopWrites(cause error) (acknowledgedCount cluster.Sequence)
}

// getReceivedCount returns zero for a build.
func getReceivedCount(writer shardWriter) cluster.Sequence {
	a, isAppender := writer.(*appender)
	if !isAppender {
		return 0
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.receivedCount
}

var errStoreClosed = errcode.Errorf(errcode.Unavailable, "store is shutting down")

func newClaimTable() *claimTable {
	return &claimTable{claims: map[cluster.ShardID]claim{}, forgottenEnds: map[cluster.Incarnation]uint64{}}
}

// beginClaim admits the only writer of a shard, which must call endClaim.
func (t *claimTable) beginClaim(info cluster.ShardInfo, writer shardWriter) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return errStoreClosed
	}
	if _, exists := t.claims[info.Shard]; exists || info.WriteReplica && t.mayBeForgotten(info.Volume) {
		return errcode.Errorf(errcode.Conflict, "copy %s was already created, fenced or removed, or its volume is too old", info.Shard)
	}
	t.claims[info.Shard] = claim{writer: writer}
	t.writers.Add(1)
	return nil
}

func (t *claimTable) endClaim(name volume.Name, acknowledgedCount cluster.Sequence) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordEnd(name, claim{acknowledgedCount: acknowledgedCount, receivedCount: getReceivedCount(t.claims[name.Shard].writer)})
	t.writers.Done()
}

// revokeClaim stops the shard's writer, or prevents it if there has been none. If the result has a writer, a write may
// still be in progress.
func (t *claimTable) revokeClaim(name volume.Name, cause error) claim {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current, exists := t.claims[name.Shard]
	switch {
	case current.writer != nil:
		current.acknowledgedCount = current.writer.stopWrites(cause)
		current.receivedCount = getReceivedCount(current.writer)
	case !exists:
		current.isForgotten = t.mayBeForgotten(name.Volume)
		t.recordEnd(name, current)
	}
	return current
}

// getAcknowledgedCount returns how many needles of a write replica this process has acknowledged so far, whatever its file holds.
func (t *claimTable) getAcknowledgedCount(name volume.Name) (_ cluster.Sequence, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current, exists := t.claims[name.Shard]
	if writer, isAppending := current.writer.(*appender); isAppending {
		return writer.getAcknowledgedCount(), true
	}
	return current.acknowledgedCount, !current.isForgotten && (exists || !t.mayBeForgotten(name.Volume))
}

// findAppender returns nil unless shard is an open write replica.
func (t *claimTable) findAppender(shard cluster.ShardID) *appender {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	a, _ := t.claims[shard].writer.(*appender)
	return a
}

func (t *claimTable) mayBeForgotten(id cluster.VolumeID) bool {
	return id.GetCounter() < t.forgottenEnds[id.GetIncarnation()]
}

func (t *claimTable) recordEnd(name volume.Name, ended claim) {
	t.claims[name.Shard], t.ended = ended, append(t.ended, name)
	if len(t.ended) > maxEndedClaims {
		oldest := t.ended[0]
		t.ended = t.ended[1:]
		delete(t.claims, oldest.Shard)
		incarnation := oldest.Volume.GetIncarnation()
		t.forgottenEnds[incarnation] = max(t.forgottenEnds[incarnation], oldest.Volume.GetCounter()+1)
	}
}

// closeClaims stops every writer, admits no more, and waits until they have ended.
func (t *claimTable) closeClaims() {
	t.mutex.Lock()
	t.isClosed = true
	for _, current := range t.claims {
		if current.writer != nil {
			current.writer.stopWrites(errStoreClosed)
		}
	}
	t.mutex.Unlock()
	t.writers.Wait()
}
