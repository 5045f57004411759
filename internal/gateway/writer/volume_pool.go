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
	// siteFullAt is when the latest allocation failed with errcode.SiteFull, or zero if it had another result.
	siteFullAt time.Time
}

func newVolumePool(w *Writer, class sitelink.Class) *volumePool {
	return &volumePool{
		Writer: w, class: class, hedging: hedge.Policy{Quantile: 0.5, MinDelay: minHedgeDelay, Percent: hedgePercent, Burst: maxHedgeBurst},
		needsMaintenance: wakeup.NewSignal(), volumeAdded: make(chan struct{}),
	}
}

func (p *volumePool) listVolumes() []volumeStatus {
	p.mutex.Lock()
	volumes := p.volumes
	p.mutex.Unlock()
	statuses := make([]volumeStatus, len(volumes))
	for index, volume := range volumes {
		statuses[index] = volume.getStatus()
	}
	return statuses
}

// getOverdueTime is positive once an entry has waited for its stores for longer than the hedge delay.
func (p *volumePool) getOverdueTime(entry replication.EntryStatus, now time.Time) time.Duration {
	return getStoreTime(entry, now) - p.hedging.GetDelay()*time.Duration(getCost(entry))
}

// getLateness returns by how much a volume's oldest entry is overdue, or its last one recently was. A store that is slow
// but alive therefore delays one upload in progressTimeout, rather than one whenever it has caught up.
func (p *volumePool) getLateness(volume volumeStatus, now time.Time) time.Duration {
	lateness, lastOverdueTime := max(p.getOverdueTime(volume.Oldest, now), 0), p.getOverdueTime(volume.LastCommitted, now)
	// A healthy hard disk is often slightly overdue. That expires soon, because appends to the spare cost extra seeks.
	severity := min(float64(lastOverdueTime)/float64(hedgeDelayFactor*p.hedging.GetDelay()), 1)
	switch {
	case p.isLagging(volume, now): // its records pile up, but it commits sooner than an overdue volume
		return max(lateness, 1)
	case volume.isOpening():
		return max(lateness, now.Sub(volume.openedAt), 1)
	case now.Sub(volume.LastCommitted.CommittedAt).Seconds() < severity*severity*progressTimeout.Seconds():
		return max(lateness, lastOverdueTime)
	}
	return lateness
}

// chooseVolume returns the least late of the eligible volumes that have room, or nil.
func (p *volumePool) chooseVolume(now time.Time, isEligible func(volumeStatus) bool) *openVolume {
	volumes := slices.DeleteFunc(p.listVolumes(), func(volume volumeStatus) bool { return !volume.HasRoom || !isEligible(volume) })
	if len(volumes) == 0 {
		return nil
	}
	return slices.MinFunc(volumes, func(a, b volumeStatus) int { return cmp.Compare(p.getLateness(a, now), p.getLateness(b, now)) }).openVolume
}

// markUsed returns a channel that is closed when a volume is added, and the time of the volume pool's last successful upload.
func (p *volumePool) markUsed(now time.Time) (volumeAdded <-chan struct{}, lastCommittedAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastUsedAt = now
	return p.volumeAdded, p.lastCommittedAt
}

func (p *volumePool) recordCommit(entry replication.EntryStatus) {
	p.hedging.RecordLatency(hedgeDelayFactor * getStoreTime(entry, entry.CommittedAt) / time.Duration(getCost(entry)))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastCommittedAt = entry.CommittedAt
}

func (p *volumePool) getAllocationError() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.lastAllocationErr
}

// getQueueDelay takes the stores' delay from the volume that an upload would use, so one stalled store is no overload.
func (p *volumePool) getQueueDelay(now time.Time) time.Duration {
	delay := p.options.Transport.EstimateQueueDelay(p.class)
	if volume := p.chooseVolume(now, func(volumeStatus) bool { return true }); volume != nil {
		return delay + getStoreTime(volume.getStatus().Oldest, now)
	}
	var storeTime time.Duration
	for _, volume := range p.listVolumes() {
		storeTime = max(storeTime, getStoreTime(volume.Oldest, now))
	}
	return delay + storeTime
}
