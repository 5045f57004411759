package writer

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/objectid"
	"github.com/mipic/haystore/internal/rpc"
)

const (
	// stalledAfter is how long a volume may be stalled before it takes no more and is replaced.
	stalledAfter = 500 * time.Millisecond
	// A volume that loses to a hedge is avoided for basePenalty, doubled by each earlier loss within lossMemory.
	basePenalty = time.Second
	lossMemory  = 10 * time.Second
	// maxPendingBytes leaves room below the sinks' limit for the record that crosses it.
	maxPendingBytes = rpc.MaxAppendBacklog / 2
	// maxNeedleCount keeps a volume's tombstones, which messages and commands never split, at about 512 KiB.
	maxNeedleCount = cluster.MaxNeedleCount
)

// replicaIndex indexes cluster.Volume.Originals.
type replicaIndex struct {
	site     cluster.Site
	position int
}

// openVolume is the writer's state of a volume. The lane's mutex guards it.
type openVolume struct {
	cluster.Volume
	signer    *objectid.Signer
	maxBytes  int64
	isSpare   bool
	endpoints [2][cluster.ReplicasPerSite]cluster.Endpoint
	sinks     []rpc.AppendSink

	nextSequence  cluster.Sequence
	sizeBytes     int64
	durableCounts [2][cluster.ReplicasPerSite]cluster.Sequence
	// pending holds the attempts that some replica has not confirmed, in sequence order.
	pending      []*attempt
	pendingBytes int
	// unsent holds the records of the last pending attempts, until batchTimer sends them together.
	unsent        []buffer.Ref
	lastBatchSent time.Time
	batchTimer    *time.Timer

	lastUsed time.Time
	// lastProgress is when all four replicas last confirmed an append.
	lastProgress time.Time
	lossCount    int
	penaltyUntil time.Time
	// isClosed is final. No attempt on the volume wins afterwards, so its sealed length covers every ID.
	isClosed bool
}

// rank orders volumes for the next append, best first.
type rank int

const (
	rankPrimary rank = iota
	rankSpare
	rankPenalized
	rankSharesLateStore
	rankOverdue
	rankUnusable
)

func (v *openVolume) getRank(now time.Time) rank {
	switch {
	case v.isFull() || v.pendingBytes >= maxPendingBytes || v.getStallTime(now) > stalledAfter:
		return rankUnusable
	case v.getOverdueTime(now) > 0:
		return rankOverdue
	case now.Before(v.penaltyUntil):
		return rankPenalized
	case v.isSpare:
		return rankSpare
	}
	return rankPrimary
}

// getOverdueTime returns how long the oldest pending append has been overdue, which is positive only if it is.
func (v *openVolume) getOverdueTime(now time.Time) time.Duration {
	if len(v.pending) == 0 {
		return 0
	}
	return now.Sub(v.pending[0].due)
}

// getStallTime returns how long the volume has been overdue without progress. A volume that works through a backlog
// is not stalled: under overload every volume has one, and replacing them would only add work.
func (v *openVolume) getStallTime(now time.Time) time.Duration {
	return min(v.getOverdueTime(now), now.Sub(v.lastProgress))
}

func (v *openVolume) isFull() bool {
	return v.sizeBytes >= v.maxBytes || v.nextSequence >= maxNeedleCount
}

// isNearlyFull tells when to open the successor.
func (v *openVolume) isNearlyFull() bool {
	return v.isFull() || v.nextSequence >= maxNeedleCount-maxNeedleCount/32 || v.maxBytes-v.sizeBytes < min(v.maxBytes/4, 1<<30)
}

func (v *openVolume) getNode(at replicaIndex) string { return v.Originals[at.site][at.position].Node }

func (v *openVolume) hasStore(site cluster.Site, node string) bool {
	return slices.ContainsFunc(v.Originals[site][:], func(original cluster.Original) bool { return original.Node == node })
}

// getAcknowledgedCount returns the number of needles that all four replicas have confirmed.
func (v *openVolume) getAcknowledgedCount() cluster.Sequence {
	return v.nextSequence - cluster.Sequence(len(v.pending))
}

// listSlowestReplicas returns the replicas that are responsible for sequence being unconfirmed.
func (v *openVolume) listSlowestReplicas(sequence cluster.Sequence, localSite cluster.Site) []replicaIndex {
	var slowest []replicaIndex
	for site, counts := range v.durableCounts {
		for position, count := range counts {
			if count > sequence {
				continue
			}
			slowest = append(slowest, replicaIndex{cluster.Site(site), position})
			if cluster.Site(site) != localSite {
				break // the second remote replica receives its records from the first
			}
		}
	}
	return slowest
}

func (v *openVolume) appendRecord(a *attempt, record buffer.Ref) {
	v.nextSequence++
	v.sizeBytes += int64(a.length)
	v.pending = append(v.pending, a)
	v.pendingBytes += a.length
	v.lastUsed = a.sent
	v.unsent = append(v.unsent, record)
}

func (v *openVolume) sendBatch(now time.Time) {
	if len(v.unsent) == 0 {
		return
	}
	for _, sink := range v.sinks {
		sink.Append(buffer.RetainAll(v.unsent)...)
	}
	v.unsent, v.lastBatchSent = buffer.ReleaseAll(v.unsent), now
}

// popDurableAttempt removes and returns the oldest pending attempt if all four replicas have confirmed it.
func (v *openVolume) popDurableAttempt() *attempt {
	durableCount := min(slices.Min(v.durableCounts[0][:]), slices.Min(v.durableCounts[1][:]))
	if len(v.pending) == 0 || v.pending[0].sequence >= durableCount {
		return nil
	}
	a := v.pending[0]
	v.pending[0] = nil
	v.pending = v.pending[1:]
	v.pendingBytes -= a.length
	return a
}

// recordCompletion takes an attempt that all four replicas have confirmed. One that is on time after a penalty
// clears the losses, so that the random losses of a busy site never add up to a seal.
func (v *openVolume) recordCompletion(a *attempt, now time.Time) {
	v.lastProgress = now
	if a.sent.After(v.penaltyUntil) && !now.After(a.due) {
		v.lossCount = 0
	}
}

// addPenalty counts a loss to a hedge. Losses during one penalty belong to the same incident.
func (v *openVolume) addPenalty(now time.Time) {
	if now.Before(v.penaltyUntil) {
		return
	}
	if now.Sub(v.penaltyUntil) > lossMemory {
		v.lossCount = 0
	}
	v.penaltyUntil = now.Add(basePenalty << v.lossCount)
	v.lossCount++
}
