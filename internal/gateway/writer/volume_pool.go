package writer

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/latency/hedge"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/replication"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

const (
	// An append is overdue after hedgeDelayFactor times the stores' median time, and at least minHedgeDelay. A hedge
	// crosses the link again and costs four appends and a tombstone, so it is useful only far above that median.
	hedgeDelayFactor = 3
	minHedgeDelay    = 40 * time.Millisecond
	// Hedges add at most hedgePercent to the appends. The burst, in MiB, covers those in flight when a store stops.
	hedgePercent  = 5
	maxHedgeBurst = 64
)

// volumePool holds the open volumes of one size class.
type volumePool struct {
	*Writer
	// expiresUnix is that of the volumes.
	expiresUnix      uint32
	class            sitelink.Class
	hedging          hedge.Policy
	needsMaintenance wakeup.Signal

	mutex sync.Mutex
	// volumes has the primaries first, each kind ordered by age. Only runMaintenance changes it, and never in place.
	volumes []*openVolume
	// volumeAdded is closed and replaced for each new volume.
	volumeAdded       chan struct{}
	lastUsedAt        time.Time
	lastCommittedAt   time.Time
	lastAllocationErr error
}

func newVolumePool(w *Writer, class sitelink.Class) *volumePool {
	return &volumePool{
		Writer: w, class: class, hedging: hedge.Policy{Quantile: 0.5, MinDelay: minHedgeDelay, Percent: hedgePercent, Burst: maxHedgeBurst},
		needsMaintenance: wakeup.NewSignal(), volumeAdded: make(chan struct{}),
	}
}

func (l *volumePool) listVolumes() []volumeStatus {
	l.mutex.Lock()
	volumes := l.volumes
	l.mutex.Unlock()
	statuses := make([]volumeStatus, len(volumes))
	for index, volume := range volumes {
		statuses[index] = volume.getStatus()
	}
	return statuses
}

// getOverdueTime is positive once an entry has waited for its stores for longer than the hedge delay.
func (l *volumePool) getOverdueTime(entry replication.EntryStatus, now time.Time) time.Duration {
	return getStoreTime(entry, now) - l.hedging.GetDelay()*time.Duration(getCost(entry))
}

// getLateness returns by how much a volume's oldest entry is overdue, or its last one recently was. A store that is slow
// but alive therefore delays one upload in progressTimeout, rather than one whenever it has caught up.
func (l *volumePool) getLateness(volume volumeStatus, now time.Time) time.Duration {
	lateness, lastOverdueTime := max(l.getOverdueTime(volume.Oldest, now), 0), l.getOverdueTime(volume.LastCommitted, now)
	// A healthy hard disk is often slightly overdue. That expires soon, because appends to the spare cost extra seeks.
	severity := min(float64(lastOverdueTime)/float64(hedgeDelayFactor*l.hedging.GetDelay()), 1)
	switch {
	case volume.isOpening():
		return max(lateness, now.Sub(volume.openedAt), 1)
	case now.Sub(volume.LastCommitted.CommittedAt).Seconds() < severity*severity*progressTimeout.Seconds():
		return max(lateness, lastOverdueTime)
	}
	return lateness
}

// chooseVolume returns the least late of the eligible volumes that have room, or nil.
func (l *volumePool) chooseVolume(now time.Time, isEligible func(volumeStatus) bool) *openVolume {
	volumes := slices.DeleteFunc(l.listVolumes(), func(volume volumeStatus) bool { return !volume.HasRoom || !isEligible(volume) })
	if len(volumes) == 0 {
		return nil
	}
	return slices.MinFunc(volumes, func(a, b volumeStatus) int { return cmp.Compare(l.getLateness(a, now), l.getLateness(b, now)) }).openVolume
}

// markUsed returns a channel that is closed when a volume is added, and the time of the volume pool's last successful upload.
func (l *volumePool) markUsed(now time.Time) (volumeAdded <-chan struct{}, lastCommittedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastUsedAt = now
	return l.volumeAdded, l.lastCommittedAt
}

func (l *volumePool) recordCommit(entry replication.EntryStatus) {
	l.hedging.RecordLatency(hedgeDelayFactor * getStoreTime(entry, entry.CommittedAt) / time.Duration(getCost(entry)))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastCommittedAt = entry.CommittedAt
}

func (l *volumePool) getAllocationError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastAllocationErr
}

// getQueueDelay takes the stores' delay from the volume that an upload would use, so one stalled store is no overload.
func (l *volumePool) getQueueDelay(now time.Time) time.Duration {
	delay := l.options.Transport.EstimateQueueDelay(l.class)
	if volume := l.chooseVolume(now, func(volumeStatus) bool { return true }); volume != nil {
		return delay + getStoreTime(volume.getStatus().Oldest, now)
	}
	var storeTime time.Duration
	for _, volume := range l.listVolumes() {
		storeTime = max(storeTime, getStoreTime(volume.Oldest, now))
	}
	return delay + storeTime
}
