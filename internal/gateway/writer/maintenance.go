package writer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/wakeup"
)

const (
	maxActivePeriod   = 10 * time.Second
	activeInterval    = 100 * time.Millisecond
	maxVolumesPerLane = 5
	// maxStall is how long a volume may be stalled, while the link is up and another one works, before it is sealed.
	maxStall = 5 * time.Second
	// minUnhedgedTime is how long a store that all volumes share may be overdue before a volume without it is opened.
	minUnhedgedTime = 100 * time.Millisecond
	// maxHedgeLosses losses to a hedge, with no timely append between them, seal a volume.
	maxHedgeLosses = 3
	// avoidPeriod covers the time until the detector has its own verdict.
	avoidPeriod = 30 * time.Second
	// A failed allocation is repeated after a delay that doubles within these bounds.
	minAllocationBackoff = 50 * time.Millisecond
	maxAllocationBackoff = time.Second

	maxQueuedSeals = 256
	sealTimeout    = 10 * time.Second
	// shutdownSealTimeout bounds the delay of a shutdown. The directory seals what the writer could not.
	shutdownSealTimeout = 2 * time.Second
)

// closeReason is a metric label.
type closeReason string

const (
	closedFull     closeReason = "full"
	closedIdle     closeReason = "idle"
	closedSlow     closeReason = "slow"
	closedFailed   closeReason = "failed"
	closedShutdown closeReason = "shutdown"
)

// getActivePeriod returns how long after its last use a lane keeps a primary and a spare.
func (l *lane) getActivePeriod() time.Duration {
	return min(maxActivePeriod, l.options.Config.VolumeIdleTimeout.Get())
}

// runMaintenance closes volumes that are idle or slow, and opens those that the lane lacks.
func (l *lane) runMaintenance(ctx context.Context) {
	var lastOutage time.Time
	backoff := minAllocationBackoff
	for ctx.Err() == nil {
		now := time.Now()
		isLinkDown := l.options.Link.IsLinkDown()
		if isLinkDown {
			lastOutage = now
		}
		l.mutex.Lock()
		l.closeExpiredVolumesLocked(now, now.Sub(lastOutage))
		request, isNeeded := l.planAllocationLocked(now)
		isActive := now.Sub(l.lastUsed) <= l.getActivePeriod()
		l.mutex.Unlock()

		switch {
		case !isActive:
			l.needsMaintenance.Wait(ctx, l.getActivePeriod())
		case !isNeeded || isLinkDown:
			l.needsMaintenance.Wait(ctx, activeInterval)
		case l.addVolume(ctx, request):
			backoff = minAllocationBackoff
		default:
			wakeup.Sleep(ctx, backoff)
			backoff = min(2*backoff, maxAllocationBackoff)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.volumes) > 0 {
		l.closeVolumeLocked(l.volumes[0], closedShutdown)
	}
}

// closeExpiredVolumesLocked does not hold an outage against a volume: it is suspended, and gets time to catch up.
func (l *lane) closeExpiredVolumesLocked(now time.Time, linkUptime time.Duration) {
	idleTimeout := l.options.Config.VolumeIdleTimeout.Get()
	for _, volume := range slices.Clone(l.volumes) {
		isRedundant := len(l.volumes) > 2 && now.Sub(volume.lastUsed) > idleTimeout
		switch {
		case min(volume.getStallTime(now), linkUptime) > l.getMaxStallLocked(volume):
			l.reportSlowestReplicasLocked(volume, volume.getAcknowledgedCount(), now)
			l.closeVolumeLocked(volume, closedSlow)
		case volume.lossCount >= maxHedgeLosses:
			l.closeVolumeLocked(volume, closedSlow)
		case len(volume.pending) == 0 && (isRedundant || now.Sub(l.lastUsed) > idleTimeout):
			l.closeVolumeLocked(volume, closedIdle)
		}
	}
}

// getMaxStallLocked returns the stall after which volume is sealed. Until a later append has overtaken it, nothing
// shows that other stores would do better.
func (l *lane) getMaxStallLocked(volume *openVolume) time.Duration {
	if len(volume.pending) > 0 && l.lastWinnerSent.After(volume.pending[0].sent) && !l.options.IsOverloaded() {
		return maxStall
	}
	return appendTimeout
}

// planAllocationLocked returns the request for the volume that the lane lacks most.
func (l *lane) planAllocationLocked(now time.Time) (request rpc.AllocateVolumeRequest, isNeeded bool) {
	self := l.options.Node
	request = rpc.AllocateVolumeRequest{WriterNode: self.Name, WriterProcess: self.Process}
	var primary, spare *openVolume
	for _, volume := range l.volumes {
		switch {
		case volume.getStallTime(now) > stalledAfter && !l.options.IsOverloaded():
			l.avoidSlowestReplicas(&request, volume)
		case volume.isNearlyFull():
		case volume.isSpare:
			spare = volume
		default:
			primary = volume
		}
	}
	if primary != nil && spare != nil {
		if late := l.findUnhedgeableVolumeLocked(now); late != nil {
			primary, spare = late, nil
			l.avoidSlowestReplicas(&request, late)
		}
	}
	if primary != nil && spare != nil || len(l.volumes) >= maxVolumesPerLane {
		return request, false
	}
	// Avoid is ordered by importance. Noise can put every store of a small site on the list, so only the last one to
	// be slow comes before the partner's stores.
	var lessRecent [2][]string
	for site, avoided := range l.avoided {
		maps.DeleteFunc(avoided, func(_ string, since time.Time) bool { return now.Sub(since) > avoidPeriod })
		nodes := slices.SortedFunc(maps.Keys(avoided), func(a, b string) int { return avoided[b].Compare(avoided[a]) })
		recentCount := min(len(nodes), 1)
		request.Avoid[site], lessRecent[site] = append(request.Avoid[site], nodes[:recentCount]...), nodes[recentCount:]
	}
	partner := spare
	if primary != nil {
		request.Spare, partner = true, primary
		request.Avoid[self.Endpoint.Site] = append(request.Avoid[self.Endpoint.Site], self.Name)
	}
	if partner != nil {
		for site, originals := range partner.Originals {
			for _, original := range originals {
				request.Avoid[site] = append(request.Avoid[site], original.Node)
			}
		}
	}
	for site, nodes := range lessRecent {
		request.Avoid[site] = append(request.Avoid[site], nodes...)
	}
	return request, true
}

func (l *lane) avoidSlowestReplicas(request *rpc.AllocateVolumeRequest, volume *openVolume) {
	for _, at := range volume.listSlowestReplicas(volume.getAcknowledgedCount(), l.options.Node.Endpoint.Site) {
		request.Avoid[at.site] = append(request.Avoid[at.site], volume.getNode(at))
	}
}

// findUnhedgeableVolumeLocked returns a volume that one store keeps overdue, if all volumes have that store, as they may
// if they were placed while few stores were ready. It leaves room in the lane for the successor of a stalled volume.
func (l *lane) findUnhedgeableVolumeLocked(now time.Time) *openVolume {
	for _, late := range l.volumes {
		slowest := late.listSlowestReplicas(late.getAcknowledgedCount(), l.options.Node.Endpoint.Site)
		if late.getOverdueTime(now) < minUnhedgedTime || len(slowest) != 1 || len(l.volumes) >= maxVolumesPerLane-1 {
			continue
		}
		lacksStore := func(other *openVolume) bool { return !other.hasStore(slowest[0].site, late.getNode(slowest[0])) }
		if !slices.ContainsFunc(l.volumes, lacksStore) && !l.options.IsOverloaded() {
			return late
		}
	}
	return nil
}

// closeVolumeLocked fails the pending attempts and seals the volume at its acknowledged count.
func (l *lane) closeVolumeLocked(volume *openVolume, reason closeReason, details ...any) {
	volume.isClosed, volume.unsent = true, buffer.ReleaseAll(volume.unsent)
	for _, sink := range volume.sinks {
		sink.Close()
	}
	for _, a := range volume.pending {
		a.upload.changed.Notify()
	}
	l.volumes = slices.DeleteFunc(l.volumes, func(other *openVolume) bool { return other == volume })
	l.needsMaintenance.Notify()
	l.metrics.openVolumes.Dec()
	l.metrics.closedVolumes.WithLabelValues(string(reason)).Inc()
	needleCount := volume.getAcknowledgedCount()
	l.options.Logger.Info("closed volume", append([]any{"volume", volume.ID, "reason", reason, "needle_count", needleCount}, details...)...)
	select {
	case l.seals <- rpc.SealVolumeRequest{Volume: volume.ID, WriterProcess: volume.WriterProcess, NeedleCount: &needleCount}:
	default: // the directory's seal recovery takes over
	}
}

func (w *Writer) runSealer(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-w.seals:
			w.sendSeal(ctx, request, sealTimeout)
		}
	}
}

// flushSeals sends the queued seals after the lanes have stopped.
func (w *Writer) flushSeals() {
	var calls sync.WaitGroup
	for len(w.seals) > 0 {
		request := <-w.seals
		calls.Go(func() { w.sendSeal(context.Background(), request, shutdownSealTimeout) })
	}
	calls.Wait()
}

func (w *Writer) sendSeal(ctx context.Context, request rpc.SealVolumeRequest, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if _, err := rpc.SealVolume.CallDirectory(ctx, w.options.Directory, request); err != nil {
		w.options.Logger.Warn("seal failed; the directory will recover the length", "volume", request.Volume, "error", err)
	}
}
