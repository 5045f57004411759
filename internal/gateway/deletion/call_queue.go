package deletion

import (
	"maps"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// batch is one CommitDiscards call. err is valid once done is closed.
type batch struct {
	needles []cluster.NeedleKey
	done    chan struct{}
	err     error
	// discards has those of needles that no client has asked to delete.
	discards []cluster.NeedleKey
	// requests has the deletes that clients have asked for.
	requests []metadata.DeleteRequest
	volumes  map[cluster.VolumeID]bool
}

// tryAddNeedles adds none of needles if the directory would then refuse the whole batch.
func (b *batch) tryAddNeedles(needles []cluster.NeedleKey, requests ...metadata.DeleteRequest) (isAdded bool) {
	addedVolumes := map[cluster.VolumeID]bool{}
	for _, key := range needles {
		if !b.volumes[key.Volume] {
			addedVolumes[key.Volume] = true
		}
	}
	if len(b.needles)+len(needles) > protocol.MaxDeleteBatch || len(b.volumes)+len(addedVolumes) > protocol.MaxDeleteVolumes {
		return false
	}
	maps.Copy(b.volumes, addedVolumes)
	if b.needles = append(b.needles, needles...); len(requests) == 0 {
		b.discards = append(b.discards, needles...)
	}
	b.requests = metadata.MergeDeleteRequests(b.requests, requests...)
	return true
}

// callQueue collects the deletes of one priority. The priorities share neither calls nor pacing, so that a slow or refused
// call of batch traffic delays no other delete.
type callQueue struct {
	isLowPriority bool
	pacer         pacer
	signal        wakeup.Signal

	mutex sync.Mutex
	next  *batch // nil if nothing waits
}

// addNeedles returns the batch that has them, or nil if that is full.
func (q *callQueue) addNeedles(needles []cluster.NeedleKey, requests ...metadata.DeleteRequest) *batch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.next == nil {
		q.next = &batch{done: make(chan struct{}), volumes: map[cluster.VolumeID]bool{}}
	}
	if !q.next.tryAddNeedles(needles, requests...) {
		return nil
	}
	q.signal.Notify()
	return q.next
}

// takeBatch returns nil if no batch waits, or if it has to wait longer.
func (q *callQueue) takeBatch(now time.Time) (taken *batch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.next == nil {
		return nil
	}
	isDue := !q.isLowPriority || len(q.next.needles) >= minLowPriorityNeedles || q.pacer.getTimeSinceCall(now) >= lowPriorityCallInterval
	if isDue && q.pacer.tryStartCall(now) {
		taken, q.next = q.next, nil
	} else {
		q.signal.Notify()
	}
	return taken
}
