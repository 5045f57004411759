package replication

import (
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// slowSyncTime is the longest sync of another store that the writer's own store waits for. A slower one sends receipts.
const slowSyncTime = 2 * time.Millisecond

// deferredSender passes a record to the replica in the writer's own process once another store of the site has it. The loss of
// the writer's machine therefore hides no append. See cluster.Volume.DefersOwnReplica.
type deferredSender struct {
	*sender
	mutex sync.Mutex
	// held begins with the sequence number passedCount.
	held        []buffer.Ref
	passedCount cluster.Sequence
}

// holdRecord takes over the reference. It precedes the record's transfer to the other stores.
func (d *deferredSender) holdRecord(record buffer.Ref) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.held = append(d.held, record); d.ctx.Err() != nil {
		d.held = buffer.ReleaseAll(d.held)
	}
}

// passRecords takes the number of records that another store has received. It releases them after the sender's end.
func (d *deferredSender) passRecords(receivedCount cluster.Sequence) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for ; len(d.held) > 0 && d.passedCount < receivedCount; d.held, d.passedCount = d.held[1:], d.passedCount+1 {
		d.queueRecord(d.held[0])
		d.held[0] = buffer.Ref{}
	}
}

// receiptPolicy decides when a store reports a record before it is durable.
type receiptPolicy struct {
	receivedCount, durableCount cluster.Sequence
	// busySince is when the current sync began.
	busySince  time.Time
	isSyncSlow bool
}

// recordArrival reports whether the record gets a receipt.
func (p *receiptPolicy) recordArrival(now time.Time) bool {
	if p.receivedCount++; p.receivedCount == p.durableCount+1 {
		p.busySince = now
	}
	return p.isSyncSlow
}

func (p *receiptPolicy) recordSync(durableCount cluster.Sequence, now time.Time) {
	if durableCount > p.durableCount {
		p.isSyncSlow, p.busySince, p.durableCount = p.receivedCount > p.durableCount && now.Sub(p.busySince) > slowSyncTime, now, durableCount
	}
}

// excuseDeferredReplica unmarks the writer's own replica if all replicas of its site are marked, since it then may lack the record.
func (l *Log) excuseDeferredReplica(unconfirmed *ReplicaSet) {
	site := l.Volume.ID.GetIncarnation().GetSite()
	if l.Volume.DefersOwnReplica && unconfirmed.CountInSite(site) == l.Volume.CountWriteReplicas(site) {
		for position, replica := range l.Volume.ListWriteReplicas(site) {
			unconfirmed[site][position] = replica.Process != l.Volume.WriterProcess
		}
	}
}
