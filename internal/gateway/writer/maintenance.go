package writer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/peerstats"
	"github.com/mipic/haystore/internal/transport/replication"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

const (
	// maintenanceInterval is also the longest pause between two allocations. The pause doubles from
	// minAllocationBackoff with each that fails, or whose replicas cannot be created.
	maintenanceInterval  = time.Second
	minAllocationBackoff = 25 * time.Millisecond
	// stallTimeout is how long a volume may be overdue without a commit before its uploads are hedged regardless of the budget.
	stallTimeout      = 250 * time.Millisecond
	maxVolumesPerPool = 5
)

// closeReason is a metric label.
type closeReason string

const (
	closedFull      closeReason = "full"
	closedRequested closeReason = "requested"
	closedIdle      closeReason = "idle"
	closedSlow      closeReason = "slow"
	closedFailed    closeReason = "failed"
	closedShutdown  closeReason = "shutdown"
)

// maintainer opens and closes the volumes of one volume pool.
type maintainer struct {
	*volumePool
	lastOutageAt time.Time
	// failedStores have ended volumes, newest first. They and backoff are forgotten volumeWaitTimeout after lastFailureAt.
	failedStores  []failingStore
	backoff       time.Duration
	lastFailureAt time.Time
	// lastEvictionAt is when evictIdleVolume last closed one.
	lastEvictionAt time.Time
}

// runMaintenance closes all volumes when ctx ends.
func (m *maintainer) runMaintenance(ctx context.Context) {
	for ctx.Err() == nil {
		now, delay := time.Now(), maintenanceInterval
		if m.options.Link.GetOutage() != nil {
			m.lastOutageAt = now
		}
		m.mutex.Lock()
		if now.Sub(m.lastFailureAt) > volumeWaitTimeout {
			m.failedStores, m.backoff, m.lastAllocationErr = nil, 0, nil
		}
		idleTime := now.Sub(m.lastUsedAt)
		m.mutex.Unlock()
		m.closeExpiredVolumes(now, idleTime)
		m.losers.releaseEnded()
		// A volume pool without uploads replaces nothing, since the new volumes might stay empty.
		isActive := idleTime < min(volumeWaitTimeout, m.getIdleTimeout(now))
		if request, relayIndex, isNeeded := m.planAllocation(now); isNeeded && isActive && !m.lastOutageAt.Equal(now) {
			if delay = m.backoff - now.Sub(m.lastFailureAt); delay <= 0 {
				m.addVolume(ctx, request, relayIndex)
			}
		}
		if isActive || len(m.volumes) > 0 {
			m.needsMaintenance.Wait(ctx, delay)
		} else {
			m.needsMaintenance.WaitIndefinitely(ctx)
		}
	}
	for _, volume := range m.listVolumes() {
		m.closeVolume(volume, closedShutdown, replication.ReplicaSet{})
	}
}

// closeExpiredVolumes does not count a link outage as a stall: the volume is suspended, and gets time to catch up.
func (m *maintainer) closeExpiredVolumes(now time.Time, poolIdleTime time.Duration) {
	idleTimeout := m.getIdleTimeout(now)
	for _, volume := range m.listVolumes() {
		isRedundant := len(m.volumes) > 2 && min(now.Sub(volume.openedAt), now.Sub(volume.LastCommitted.CommittedAt)) > idleTimeout
		stallTime, stalled := volume.getStallTime(now), volume.Oldest.Unconfirmed
		if volume.isOpening() {
			stallTime, stalled = now.Sub(volume.openedAt), volume.Unopened
		}
		switch {
		case volume.Failure != nil:
			if m.closeVolume(volume, closedFailed, volume.Failed); volume.LastCommitted.RecordBytes == 0 {
				m.recordAllocationFailure(volume.Failure)
			}
		case min(stallTime, now.Sub(m.lastOutageAt)) > progressTimeout, volume.exceedsMemory.Load():
			m.closeVolume(volume, closedSlow, stalled)
		case m.mustDropLag(volume, now):
			m.closeVolume(volume, closedSlow, volume.OldestLagging.Unconfirmed)
		case volume.SealRequesters != replication.ReplicaSet{} && !volume.IsFull && m.hasSuccessor(volume):
			volume.log.MarkFull()
		case volume.Oldest.RecordBytes > 0:
		case volume.IsFull && volume.SealRequesters != replication.ReplicaSet{}:
			m.closeVolume(volume, closedRequested, replication.ReplicaSet{})
		case volume.IsFull:
			m.closeVolume(volume, closedFull, replication.ReplicaSet{})
		case isRedundant || poolIdleTime > idleTimeout:
			m.closeVolume(volume, closedIdle, replication.ReplicaSet{})
		}
	}
}

// hasSuccessor reports whether another volume can take over the appends of volume. In a full site none can, and volume
// uses the rest of its disks.
func (m *maintainer) hasSuccessor(volume volumeStatus) bool {
	return slices.ContainsFunc(m.listVolumes(), func(other volumeStatus) bool {
		isPreferable := !other.IsNearlyFull || other.openedAt.After(volume.openedAt)
		return isPreferable && other.HasRoom && !other.isOpening() && (volume.isSpare || !other.isSpare)
	})
}

// getStallTimeout scales stallTimeout with the hedge delay, because saturated stores all pause for that long.
func (p *volumePool) getStallTimeout() time.Duration {
	return time.Duration(float64(stallTimeout) * float64(p.hedging.GetDelay()) / float64(minHedgeDelay))
}

func (p *volumePool) isStalled(volume volumeStatus, now time.Time) bool {
	return min(volume.getStallTime(now), p.getOverdueTime(volume.Oldest, now)) > p.getStallTimeout()
}

// isLagging reports whether a third replica is so far behind that another volume should take the appends.
func (p *volumePool) isLagging(volume volumeStatus, now time.Time) bool {
	lagTime := volume.getLagTime(now)
	return lagTime > 0 && lagTime > p.getStallTimeout()*time.Duration(getCost(volume.OldestLagging))
}

// mustDropLag reports whether a volume is closed to free the records that wait for its third replica.
func (m *maintainer) mustDropLag(volume volumeStatus, now time.Time) bool {
	return m.isLagging(volume, now) && (min(volume.getLagTime(now), now.Sub(m.lastOutageAt)) > progressTimeout || m.losers.exceedsLimit())
}

// planAllocation returns the request for the volume that the volume pool lacks. A late volume is not replaced while another
// can take its uploads, so a store's pause leaves no small volume behind.
func (m *maintainer) planAllocation(now time.Time) (request protocol.AllocateVolumeRequest, relayIndex int, isNeeded bool) {
	all := m.listVolumes()
	var lateStores []cluster.Node
	var failing []failingStore
	// The newest stall comes first. An older one may have outlasted its fault, as TCP's retransmission backoff does.
	compareStallTimes := func(a, b volumeStatus) int { return cmp.Compare(a.getStallTime(now), b.getStallTime(now)) }
	for _, volume := range slices.SortedStableFunc(slices.Values(all), compareStallTimes) {
		var late replication.ReplicaSet
		if m.isStalled(volume, now) {
			late = volume.Oldest.Unconfirmed
		} else if m.isLagging(volume, now) {
			late = volume.OldestLagging.Unconfirmed
		}
		lateStores, failing = append(lateStores, volume.listStores(late)...), append(failing, m.listFailingStores(volume, late)...)
	}
	volumes := slices.DeleteFunc(slices.Clone(all), func(volume volumeStatus) bool { return volume.IsNearlyFull })
	hasTimelyVolume := slices.ContainsFunc(volumes, func(volume volumeStatus) bool { return !volume.hasAnyStore(lateStores) })
	if len(volumes) >= 2 && hasTimelyVolume || len(all) >= maxVolumesPerPool && (hasTimelyVolume || !m.evictIdleVolume(all, now)) {
		return request, 0, false
	}
	self := m.options.Node
	request = protocol.AllocateVolumeRequest{WriterNode: self.Name, WriterProcess: self.Process, ForImages: m.volumePool == m.images, Spare: len(volumes) > 0 && !volumes[0].isSpare}
	request.ExpiresUnix, request.CommitsManifests = m.expiresUnix, true
	failing = append(failing, m.failedStores...)
	relayIndex = chooseRelay(failing, self.Endpoint.Site.GetPeer(), m.getRelayIndex(request.Spare))
	// Avoid is ordered by importance. Noise can impair every store of a small site, so those come last.
	avoided := orderFailingStores(failing, relayIndex)
	for _, store := range avoided {
		request.FailingCounts[store.Endpoint.Site]++
	}
	for _, volume := range volumes {
		avoided = append(avoided, volume.listStores(allReplicas)...)
	}
	for _, volume := range all { // the directory learns of a full disk only from its next heartbeat
		avoided = append(avoided, volume.listStores(volume.SealRequesters)...)
	}
	for _, store := range avoided {
		request.Avoid[store.Endpoint.Site] = append(request.Avoid[store.Endpoint.Site], store.Name)
	}
	for site := range cluster.Site(2) {
		request.Avoid[site] = append(request.Avoid[site], m.options.Peers.ListImpaired(site)...)
	}
	return request, relayIndex, true
}

// evictIdleVolume makes room in a full volume pool during a long stall. It is rate-limited, since it leaves a small volume.
func (m *maintainer) evictIdleVolume(volumes []volumeStatus, now time.Time) bool {
	isStallLong := slices.ContainsFunc(volumes, func(volume volumeStatus) bool { return volume.getStallTime(now) > maintenanceInterval })
	index := slices.IndexFunc(volumes, func(volume volumeStatus) bool { return volume.Oldest.RecordBytes == 0 && !volume.isOpening() })
	if !isStallLong || index < 0 || now.Sub(m.lastEvictionAt) < volumeWaitTimeout {
		return false
	}
	m.lastEvictionAt = now
	m.closeVolume(volumes[index], closedIdle, replication.ReplicaSet{})
	return true
}

// getRelayIndex differs between the primaries of the two volume pools, and between a primary and its spare.
func (m *maintainer) getRelayIndex(isSpare bool) int {
	if isSpare {
		return 1 - int(m.class)
	}
	return int(m.class)
}

// addVolume does not wait for the replicas, whose creation the first appends follow.
func (m *maintainer) addVolume(ctx context.Context, request protocol.AllocateVolumeRequest, relayIndex int) {
	if request.RelayNode = m.options.Transport.PrepareRelay(relayIndex); !request.Spare && m.class == sitelink.Bulk {
		// A relay that holds a replica saves one transfer. For a clip that outweighs the balance of hard disks' syncs.
		request.RemoteNode = request.RelayNode
	}
	callCtx, cancel := context.WithTimeout(ctx, volumeWaitTimeout-maintenanceInterval)
	defer cancel()
	allocation, err := m.options.Directory.AllocateVolume(callCtx, request)
	if err != nil {
		if ctx.Err() == nil {
			m.recordAllocationFailure(err)
		}
		return
	}
	if m.options.SaveKey != nil {
		m.options.SaveKey(allocation.Key)
	}
	route := replication.Route{Endpoints: allocation.Endpoints, Class: m.class, RelayIndex: relayIndex}
	index := slices.IndexFunc(m.volumes, func(volume *openVolume) bool { return volume.isSpare })
	if request.Spare || index < 0 {
		index = len(m.volumes)
	}
	added := &openVolume{signer: objectid.NewSigner(allocation.Key), endpoints: allocation.Endpoints, isSpare: request.Spare, openedAt: time.Now(), relayIndex: route.RelayIndex}
	added.log = replication.NewLog(allocation.Volume, allocation.MaxBytes, m.needsMaintenance, func(log *replication.Log) replication.Replicas {
		return m.options.OpenReplicas(log, route)
	})
	added.log.LagMemory = m.losers.memory
	m.History.addLog(added.log)
	m.metrics.openVolumes.Inc()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	close(m.volumeAdded)
	m.siteFullAt = time.Time{}
	m.volumes, m.volumeAdded = slices.Insert(slices.Clone(m.volumes), index, added), make(chan struct{})
}

// recordAllocationFailure also takes a volume that has failed before its first commit.
func (m *maintainer) recordAllocationFailure(err error) {
	if m.backoff == 0 {
		m.options.Logger.Warn("cannot open a volume", "error", err)
	}
	m.backoff = min(max(2*m.backoff, minAllocationBackoff), maintenanceInterval)
	m.lastFailureAt = time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastAllocationErr, m.siteFullAt = err, time.Time{}
	if errcode.GetCode(err) == errcode.SiteFull {
		m.siteFullAt = m.lastFailureAt
	}
}

// closeVolume aborts the pending attempts and seals the volume. failed marks the replicas that are the cause.
func (m *maintainer) closeVolume(volume volumeStatus, reason closeReason, failed replication.ReplicaSet) {
	m.mutex.Lock()
	m.volumes = slices.DeleteFunc(slices.Clone(m.volumes), func(other *openVolume) bool { return other == volume.openVolume })
	m.mutex.Unlock()
	needleCount := volume.log.Close()
	sentCount := volume.log.GetStatus().EntryCount
	m.startSeal(protocol.SealVolumeRequest{
		Volume: volume.log.Volume.ID, WriterProcess: m.options.Node.Process, NeedleCount: &needleCount, AppendedCount: sentCount, SentCount: &sentCount,
	}, volume.log.ListUncommitted())

	details := []any{"volume", volume.log.Volume.ID, "reason", reason, "needle_count", needleCount}
	if stores := volume.listStores(failed); len(stores) > 0 {
		m.recordStores(stores, peerstats.Failed)
		hasOwnStore := func(other *openVolume) bool { return other.hasAnyStore([]cluster.Node{m.options.Node}) }
		m.usesOwnStore.Store(hasOwnStore(volume.openVolume) || slices.ContainsFunc(m.volumes, hasOwnStore))
		m.failedVolumeCount.Add(1)
		m.failedStores, m.lastFailureAt = slices.Concat(m.listFailingStores(volume, failed), m.failedStores[:min(len(m.failedStores), maxAttempts)]), time.Now()
		details = append(details, "node", stores[0].Name, "error", volume.Failure)
	}
	m.options.Logger.Info("closed volume", details...)
	m.metrics.openVolumes.Dec()
	m.metrics.closedVolumes.WithLabelValues(string(reason)).Inc()
}
