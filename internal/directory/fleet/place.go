package fleet

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	// candidateLifetimePerDisk bounds the share of time spent listing candidates: 18,000 disks are listed at most
	// every 1.8 s, and a small site's for nearly every choice. A new health status ends the lifetime.
	candidateLifetimePerDisk = 100 * time.Microsecond
	// maxStaleChoices is how often one choice drops stale candidates before all are listed again. A listing delays
	// heartbeats, and late heartbeats make more candidates stale.
	maxStaleChoices = 16
	// reservationLifetime covers the time from the choice of a disk to the commit of its volume.
	reservationLifetime = 500 * time.Millisecond
)

// candidates caches the disks that may take new shards.
type candidates struct {
	disks []placement.Disk // sorted by Node
	// nodes indexes disks, or is nil.
	nodes    placement.NodeIndex
	listedAt time.Time
	// Of the storeCount nodes that have disks, flashNodeCount have reported a flash disk, writable or not.
	storeCount, flashNodeCount int
	// reservations holds recent choices, oldest first, so that a burst of allocations spreads out.
	reservations []reservation
	restarts     plannedRestarts
}

type reservation struct {
	disk     cluster.DiskID
	weight   int64
	chosenAt time.Time
}

func (f *Fleet) listCandidates(topology *replicated.Topology, now time.Time) []placement.Disk {
	cache := &f.candidates
	if now.Sub(cache.listedAt) < time.Duration(len(cache.disks))*candidateLifetimePerDisk {
		return cache.disks
	}
	cache.reservations = slices.DeleteFunc(cache.reservations, func(r reservation) bool { return now.Sub(r.chosenAt) > reservationLifetime })
	reserved := map[cluster.DiskID]int64{}
	for _, recent := range cache.reservations {
		reserved[recent.disk] += recent.weight
	}
	getLoad := func(id cluster.DiskID) float64 {
		return float64(topology.Disks[id].OpenWeight+reserved[id]) / state.ActiveWeight
	}
	cache.disks, cache.listedAt, cache.storeCount, cache.flashNodeCount = cache.disks[:0], now, 0, 0
	cache.nodes = nil
	for _, name := range slices.Sorted(maps.Keys(topology.Nodes)) {
		node := topology.Nodes[name]
		cache.storeCount += min(len(node.Node.Disks), 1)
		if slices.ContainsFunc(node.Node.Disks, func(id cluster.DiskID) bool { return f.diskReports[id].IsFlash }) {
			cache.flashNodeCount++
		}
		var meanLoad float64
		for _, id := range node.Node.Disks {
			meanLoad += getLoad(id) / float64(len(node.Node.Disks))
		}
		for _, id := range node.Node.Disks {
			disk := f.describeDisk(topology, id, now)
			if !disk.isWritable {
				continue
			}
			// An open volume loads both the disk and what the node's disks share.
			cache.disks = append(cache.disks, placement.Disk{
				ID: id, Node: disk.Node, Machine: disk.Machine, Rack: disk.Rack, IsFlash: disk.IsFlash, NodeDiskCount: len(node.Node.Disks),
				Space: f.getSpace(topology, id), HasRestarted: cache.restarts.hasRestarted(name, now),
				Load: (getLoad(id) + meanLoad) / 2, Degraded: !disk.isHealthy, IsOnProbation: disk.isOnProbation, IsIdle: f.diskReports[id].IsIdle,
			})
		}
	}
	return cache.disks
}

// Target is a disk that was chosen for a new shard.
type Target struct {
	ID cluster.DiskID
	Disk
}

func (f *Fleet) chooseTargets(topology *replicated.Topology, request placement.Request, now time.Time) (targets []Target) {
	for attempt := 1; ; attempt++ {
		disks := f.listCandidates(topology, now)
		if request.IsReplicated && f.candidates.nodes == nil {
			f.candidates.nodes = placement.NewNodeIndex(disks)
		}
		request.Nodes = f.candidates.nodes
		chosen := placement.ChooseDisks(disks, request, f.random)
		targets = targets[:0]
		for _, candidate := range chosen {
			if disk := f.describeDisk(topology, candidate.ID, now); disk.isWritable && disk.Machine == candidate.Machine {
				targets = append(targets, Target{ID: candidate.ID, Disk: disk})
			} else {
				f.candidates.disks = slices.DeleteFunc(f.candidates.disks, func(cached placement.Disk) bool { return cached.ID == candidate.ID })
				f.candidates.nodes = nil
			}
		}
		if len(targets) == len(chosen) {
			return targets
		}
		if attempt == maxStaleChoices {
			f.candidates.listedAt = time.Time{} // a fresh list cannot be stale
		}
	}
}

// ChooseTargets returns up to request.Count disks for a job. request.IsEligible must not call the fleet.
func (f *Fleet) ChooseTargets(request placement.Request) (targets []Target) {
	f.readSite(func(topology *replicated.Topology, now time.Time) { targets = f.chooseTargets(topology, request, now) })
	return targets
}

// PlaceWriteReplicas chooses this site's write replicas for a new volume. preferredNode may be empty.
func (f *Fleet) PlaceWriteReplicas(request protocol.PlaceWriteReplicasRequest, preferredNode string) (response protocol.PlaceWriteReplicasResponse, err error) {
	f.readSite(func(topology *replicated.Topology, now time.Time) {
		var targets []Target
		if targets, err = f.chooseWriteReplicas(topology, request, preferredNode, now); err != nil {
			return
		}
		for _, target := range targets {
			response.Endpoints = append(response.Endpoints, target.Endpoint)
			response.WriteReplicas = append(response.WriteReplicas, cluster.WriteReplica{
				Shard: cluster.NewRandomID[cluster.ShardID](), Disk: target.ID, Node: target.Node, Process: target.Process,
			})
			response.IsFallback = response.IsFallback || f.isFallback(target)
			f.reserveDisk(target, state.GetOpenWeight(request.Spare), now)
		}
	})
	return response, err
}

// CheckUploads returns why the site cannot place a new volume, or append to it.
func (f *Fleet) CheckUploads() (err error) {
	f.readSite(func(topology *replicated.Topology, now time.Time) {
		_, err = f.chooseWriteReplicas(topology, protocol.PlaceWriteReplicasRequest{}, "", now)
		if err == nil && f.areAllStoresIsolated(topology, now) {
			err = errcode.Errorf(errcode.Unavailable, "site %s %s", f.options.Site, protocol.IsolatedStoresProblem)
		}
	})
	return err
}

// areAllStoresIsolated reports whether the latest heartbeat of each responding store has IsIsolated.
func (f *Fleet) areAllStoresIsolated(topology *replicated.Topology, now time.Time) (hasStore bool) {
	for name, node := range topology.Nodes {
		if len(node.Node.Disks) == 0 || node.Removed || f.getSilence(name, now) >= absenceTimeout {
			continue
		}
		if hasStore = true; !f.heartbeats[name].isIsolated {
			return false
		}
	}
	return hasStore
}

// minNodesForThirdReplica is the size at which a site also has stripes. In a smaller one, most nodes would write every upload.
const minNodesForThirdReplica = cluster.NarrowFragments + 1

// getWriteReplicaCount returns how many write replicas a new volume gets in this site, if it has that many usable disks.
func (f *Fleet) getWriteReplicaCount(allowsThirdReplica bool, topology *replicated.Topology) int {
	isSmallSite := len(topology.Nodes) < minNodesForThirdReplica
	if !allowsThirdReplica || topology.Meta.ClusterVersion < cluster.Version6 || isSmallSite && f.options.WriteReplicasPerSite == 0 {
		return cluster.ReplicasPerSite
	}
	return cmp.Or(f.options.WriteReplicasPerSite, cluster.MaxWriteReplicasPerSite)
}

// isUsefulThirdReplica is false for a disk that would lag from the start, or end the volume: one that is unhealthy, has failed
// for the writer, or is a hard disk beside two flash disks. Nor may it let one rack confirm an append that two would have had.
func isUsefulThirdReplica(targets []Target, request placement.Request) bool {
	third := targets[cluster.ReplicasPerSite]
	weakensRackSpread := third.Rack != "" && (third.Rack == targets[0].Rack) != (third.Rack == targets[1].Rack)
	return !weakensRackSpread && third.isHealthy && !request.IsFailing(third.Node) && (third.IsFlash || !targets[0].IsFlash || !targets[1].IsFlash)
}

// minSeekingSyncLatency is about one rotation of a hard disk.
const minSeekingSyncLatency = 8 * time.Millisecond

// hasSeekingSyncs reports whether the syncs of target take a hard disk's time from reads.
func (f *Fleet) hasSeekingSyncs(target Target) bool {
	return !target.IsFlash && f.diskReports[target.ID].SyncLatency >= minSeekingSyncLatency
}

// chooseUsefulTargets is chooseTargets without a third replica that is useless, or too costly for the default.
func (f *Fleet) chooseUsefulTargets(topology *replicated.Topology, request placement.Request, now time.Time) []Target {
	targets := f.chooseTargets(topology, request, now)
	if third := cluster.ReplicasPerSite; len(targets) > third &&
		(!isUsefulThirdReplica(targets, request) || f.options.WriteReplicasPerSite == 0 && f.hasSeekingSyncs(targets[third])) {
		return targets[:third]
	}
	return targets
}

// includeRelay returns a choice that begins with relayNode, unless targets has that node or is better. The balance of hard disks'
// syncs matters more than a transfer, and so does a volume that outlasts a rolling restart.
func (f *Fleet) includeRelay(topology *replicated.Topology, request placement.Request, targets []Target, relayNode string, now time.Time) []Target {
	hasRestarted := func(node string) bool { return f.candidates.restarts.hasRestarted(node, now) }
	if relayNode == "" || slices.ContainsFunc(targets, func(target Target) bool {
		return target.Node == relayNode || hasRestarted(target.Node) && !hasRestarted(relayNode)
	}) {
		return targets
	}
	request.Prefer = []string{relayNode}
	if other := f.chooseUsefulTargets(topology, request, now); len(other) >= max(len(targets), 1) && other[0].Node == relayNode && !f.hasSeekingSyncs(other[0]) {
		return other
	}
	return targets
}

func (f *Fleet) chooseWriteReplicas(topology *replicated.Topology, site protocol.PlaceWriteReplicasRequest, preferredNode string, now time.Time) ([]Target, error) {
	if !topology.Meta.IsImported() {
		return nil, state.ErrNotImported
	}
	request := placement.Request{
		Count: f.getWriteReplicaCount(site.AllowsThirdReplica, topology), IsReplicated: true, PrefersRestarted: true,
		SizeBytes: f.getNewVolumeBytes(), Avoid: site.Avoid, FailingCount: site.FailingCount,
	}
	prefersSender := cluster.PrefersWriterStore(len(topology.Nodes))
	if !prefersSender {
		preferredNode = ""
	}
	// A relay that holds a replica saves one transfer. The third is removed after the seal, so it does not unbalance the disks.
	request.Prefer = []string{preferredNode, "", site.RelayNode}[:request.Count]
	f.preferFlash(&request, topology, now)
	if site.ImageWriter != "" {
		f.imageVolumes.replaceVolume(site.ImageWriter, nil)
		request.GetLoad = f.imageVolumes.getLoad
	}
	targets := f.chooseUsefulTargets(topology, request, now)
	if prefersSender && preferredNode == "" {
		targets = f.includeRelay(topology, request, targets, site.RelayNode, now)
	}
	if request.Count = cluster.ReplicasPerSite; len(targets) < request.Count {
		return nil, f.explainShortage(topology, request, len(targets), now)
	}
	if site.ImageWriter != "" {
		f.imageVolumes.replaceVolume(site.ImageWriter, targets)
	}
	return targets, nil
}

// explainShortage returns why request found only targetCount disks.
func (f *Fleet) explainShortage(topology *replicated.Topology, request placement.Request, targetCount int, now time.Time) error {
	request.Priority = space.Unlimited
	if machineCount := len(f.chooseTargets(topology, request, now)); machineCount < request.Count {
		return errcode.Errorf(errcode.NoSpace, "site %s has %d machines with a responding store and a writable disk, expected at least %d", f.options.Site, machineCount, request.Count)
	}
	return errcode.Errorf(errcode.SiteFull, "site %s is full: %d machines have %s of free space for a new volume, expected at least %d",
		f.options.Site, targetCount, formatBytes(request.SizeBytes), request.Count)
}

func (f *Fleet) reserveDisk(target Target, weight int64, now time.Time) {
	cache := &f.candidates
	cache.reservations = append(cache.reservations, reservation{disk: target.ID, weight: weight, chosenAt: now})
	disks := placement.FindNodeDisks(cache.disks, target.Node)
	for index := range disks {
		if disks[index].ID == target.ID {
			disks[index].Load += float64(weight) / state.ActiveWeight
		}
	}
}

// ListDiskUsage returns the disks that take part in rebalancing.
func (f *Fleet) ListDiskUsage() map[cluster.DiskID]planner.DiskUsage {
	usage := map[cluster.DiskID]planner.DiskUsage{}
	f.readSite(func(topology *replicated.Topology, now time.Time) {
		for _, disk := range f.listCandidates(topology, now) {
			if capacityBytes := disk.Space.GetCapacityBytes(); capacityBytes > 0 && !disk.Space.IsUnknown && !disk.Degraded && !disk.IsFlash {
				usage[disk.ID] = planner.DiskUsage{StoredBytes: disk.Space.StoredBytes, CapacityBytes: capacityBytes}
			}
		}
	})
	return usage
}
