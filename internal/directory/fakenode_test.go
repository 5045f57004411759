package directory_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/assert"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	fakeHeartbeatInterval = 100 * time.Millisecond
	fakeCapacityBytes     = 10 << 30
	needleBytes           = 1 << 20
)

// fakeNode speaks a store's part of the protocol. Its one disk is a map in testCluster.disks.
type fakeNode struct {
	*testSite
	disk cluster.DiskID
	stop func()
	// commitsManifests and expiresUnix are passed to the allocations of openVolume.
	commitsManifests bool
	expiresUnix      uint32

	// The remaining fields are guarded by testCluster.mutex.
	node      cluster.Node
	isRunning bool
	// isPaused stops the heartbeats, and isUnreachable fails the leader's probes and audits.
	isPaused, isUnreachable bool
	isIsolated              bool
	// build, if set, replaces this program's in the heartbeats.
	build cluster.Build
	// label, if set, replaces disk as the ID that the node reports.
	label       cluster.DiskID
	diskProblem string
	syncLatency time.Duration
	// foreignBytes is other data on the disk's file system.
	foreignBytes                            int64
	readLatencySum, readLatencyPerHeartbeat time.Duration
	// digestCount counts the audits for which the leader scanned the disk's records.
	digestCount int
	// unreported holds closed and damaged shards.
	unreported []metadata.ShardReport
	hotVolumes []protocol.VolumeReadRate
	// latestJob is reported as waiting for a slot while hasAdvancingJobs is set.
	latestJob        cluster.JobID
	hasAdvancingJobs bool
	// interceptJob, if set, runs after a job has built its shards and decides its outcome.
	interceptJob func(context.Context) error
	// readHeaders, if set, serves protocol.ReadHeaders from the next start on.
	readHeaders func(context.Context, protocol.ReadHeadersRequest) (protocol.ReadHeadersResponse, error)
	// omittedNeedles are missing from the output of a job that has no complete source.
	omittedNeedles metadata.NeedleSet
	// failsRebuilds makes RebuildFragments fail as it does while a source is silent.
	failsRebuilds bool
	orphanVolumes []cluster.VolumeID
	// removedEnds has the lengths of removed shards. A store answers a late fence with the count that it acknowledged.
	removedEnds map[cluster.ShardID]cluster.Sequence
	// candidateInspectionCount counts the attempts to remove one of the node's shards.
	candidateInspectionCount atomic.Int64
	// lacksFirstNeedle, unless nil, selects the shards whose inspections omit needle 0.
	lacksFirstNeedle func(generation uint32) bool
}

func (s *testSite) addNode() {
	name := fmt.Sprintf("%s-%d", s.site, len(s.nodes))
	n := &fakeNode{removedEnds: map[cluster.ShardID]cluster.Sequence{}, testSite: s, node: cluster.Node{Name: name, Machine: name, Endpoint: cluster.Endpoint{Site: s.site, Address: "127.0.0.1:0"}}}
	n.replaceDisk()
	n.startProcess()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nodes = append(s.nodes, n)
}

func (s *testSite) findNode(name string) *fakeNode {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.nodes[slices.IndexFunc(s.nodes, func(n *fakeNode) bool { return n.node.Name == name })]
}

// listFiles returns a volume's shards on the site's running nodes.
func (s *testSite) listFiles(volume cluster.VolumeID) map[cluster.ShardID]metadata.ShardReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	files := map[cluster.ShardID]metadata.ShardReport{}
	for _, n := range s.nodes {
		for id, file := range s.disks[n.disk] {
			if n.isRunning && file.Info.Volume == volume {
				files[id] = file
			}
		}
	}
	return files
}

func (n *fakeNode) editLocked(edit func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	edit()
}

func (n *fakeNode) getLabel() cluster.DiskID { return cmp.Or(n.label, n.disk) }

func (n *fakeNode) replaceDisk() {
	n.editLocked(func() {
		n.disk = cluster.NewRandomID[cluster.DiskID]()
		n.disks[n.disk] = map[cluster.ShardID]metadata.ShardReport{}
	})
}

func (n *fakeNode) startProcess() {
	listener := n.openListener(n.node.Endpoint.Address)
	n.editLocked(func() {
		n.node.Process, n.node.Disks = cluster.NewRandomID[cluster.ProcessID](), []cluster.DiskID{n.getLabel()}
		n.node.Endpoint.Address, n.isRunning, n.unreported = listener.Addr().String(), true, nil
		for id, file := range n.disks[n.disk] {
			file.Open = false
			n.disks[n.disk][id] = file
		}
	})
	stopServer := n.network.ServeListener(listener, n.site, cluster.NodeRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.Ping, func(context.Context, protocol.Empty) (protocol.Empty, error) { return protocol.Empty{}, nil })
		rpc.Handle(server, protocol.PingAnyGeneration, func(context.Context, protocol.Empty) (protocol.Empty, error) { return protocol.Empty{}, nil })
		rpc.Handle(server, protocol.CheckAttempts, n.checkAttempts)
		rpc.Handle(server, protocol.SaveTenancy, func(context.Context, metadata.TenancyRecords) (protocol.Empty, error) { return protocol.Empty{}, nil })
		rpc.Handle(server, protocol.LogGatewayRemoval, func(context.Context, protocol.GatewayRemoval) (protocol.Empty, error) { return protocol.Empty{}, nil })
		rpc.Handle(server, protocol.FenceShard, n.fenceShard)
		rpc.Handle(server, protocol.ConfirmShards, n.confirmShards)
		rpc.Handle(server, protocol.ListOrphanVolumes, n.listOrphanVolumes)
		rpc.Handle(server, protocol.FindWinners, findFirstNeedleAsWinner)
		n.registerShardHandlers(server)
		if n.readHeaders != nil {
			rpc.Handle(server, protocol.ReadHeaders, n.readHeaders)
		}
		rpc.Handle(server, protocol.PurgeShard, n.purgeShard)
		rpc.Handle(server, protocol.RunJob, n.runJob)
		rpc.Handle(server, protocol.RunResyncJob, n.runJob)
		rpc.Handle(server, protocol.ScrubDisks, func(context.Context, protocol.Empty) (protocol.ScrubResult, error) {
			return protocol.ScrubResult{VerifiedBytes: 1}, nil
		})
	})
	ctx, cancel := context.WithCancel(context.Background())
	var loop sync.WaitGroup
	loop.Go(func() {
		for ; ctx.Err() == nil; wakeup.Sleep(ctx, fakeHeartbeatInterval) {
			var isPaused bool
			if n.editLocked(func() { isPaused = n.isPaused }); !isPaused {
				n.sendHeartbeat(ctx)
			}
		}
	})
	n.stop = func() {
		cancel()
		loop.Wait()
		stopServer()
		n.editLocked(func() { n.isRunning = false })
	}
	n.t.Cleanup(n.stop)
}

func (n *fakeNode) newHeartbeat() (request protocol.HeartbeatRequest) {
	n.editLocked(func() {
		report := protocol.DiskReport{Disk: n.getLabel(), Problem: n.diskProblem, CapacityBytes: fakeCapacityBytes, FreeBytes: fakeCapacityBytes - n.foreignBytes, IsIdle: true, SyncLatency: n.syncLatency}
		n.readLatencySum += n.readLatencyPerHeartbeat
		report.ReadLatencySum = n.readLatencySum
		for _, file := range n.disks[n.disk] {
			report.FreeBytes -= file.SizeBytes
			if file.Open {
				report.OpenBytes += file.SizeBytes
			}
		}
		request = protocol.HeartbeatRequest{Node: n.node, Build: cmp.Or(n.build, cluster.GetBuild()), Disks: []protocol.DiskReport{report}, HotVolumes: n.hotVolumes, IsIsolated: n.isIsolated}
		if request.UnixMilli = time.Now().UnixMilli(); n.hasAdvancingJobs {
			request.Jobs = []protocol.JobProgress{{ID: n.latestJob, PrecedingBytes: request.UnixMilli}}
		}
	})
	return request
}

func (n *fakeNode) sendHeartbeat(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request := n.newHeartbeat()
	response, err := rpc.CallDirectory(ctx, n.client, protocol.Heartbeat, request)
	if err != nil {
		return
	}
	report := protocol.ReportShardsRequest{Node: request.Node.Name, Process: request.Node.Process, Disk: request.Node.Disks[0], Inventory: len(response.InventoryNeeded) > 0}
	var eventCount int
	n.editLocked(func() {
		if report.Shards, eventCount = n.unreported, len(n.unreported); report.Inventory {
			report.Shards = slices.Collect(maps.Values(n.disks[n.disk]))
		}
	})
	if report.Inventory || eventCount > 0 {
		if _, err := rpc.CallDirectory(ctx, n.client, protocol.ReportShards, report); err == nil {
			n.editLocked(func() { n.unreported = n.unreported[eventCount:] })
		}
	}
}

// editFile changes and reports a shard. The caller holds the mutex.
func (n *fakeNode) editFile(id cluster.ShardID, edit func(*metadata.ShardReport)) metadata.ShardReport {
	file, exists := n.disks[n.disk][id]
	if exists {
		edit(&file)
		n.disks[n.disk][id], n.unreported = file, append(n.unreported, file)
	}
	return file
}

func closeFile(file *metadata.ShardReport) { file.Open = false }

func (n *fakeNode) fenceShard(_ context.Context, request protocol.FenceRequest) (response protocol.FenceResponse, _ error) {
	n.editLocked(func() {
		file := n.editFile(request.WriteReplica.Shard, closeFile)
		if response.NeedleCount = file.End; request.WriteReplica.Process == n.node.Process {
			response.LengthSource, response.NeedleCount = protocol.Authoritative, max(file.End, n.removedEnds[request.WriteReplica.Shard])
		} else if request.WriteReplica.Disk == n.disk {
			response.LengthSource = protocol.Restarted
		}
	})
	return response, nil
}

func (n *fakeNode) registerShardHandlers(server *rpc.Server) {
	rpc.Handle(server, protocol.MeasureGarbage, func(_ context.Context, request protocol.MeasureGarbageRequest) (measured metadata.GarbageMeasurement, _ error) {
		n.editLocked(func() {
			measured = statetest.MeasureGarbage(n.disks[n.disk][request.Shard.Shard], request.Garbage.ToBitmap())
		})
		return measured, nil
	})
	rpc.Handle(server, protocol.VerifyShard, func(context.Context, metadata.ShardAddress) (protocol.Empty, error) { return protocol.Empty{}, nil })
	rpc.Handle(server, protocol.RemoveShard, func(_ context.Context, request protocol.RemoveShardRequest) (protocol.Empty, error) {
		n.editLocked(func() {
			if file, exists := n.disks[n.disk][request.Shard.Shard]; exists {
				n.removedEnds[file.Info.Shard] = file.End
			}
			delete(n.disks[n.disk], request.Shard.Shard)
		})
		return protocol.Empty{}, nil
	})
	rpc.Handle(server, protocol.InspectShard, func(_ context.Context, request protocol.InspectShardRequest) (inspection protocol.ShardInspection, _ error) {
		if request.IsCandidate {
			n.candidateInspectionCount.Add(1)
		}
		held := roaring.New()
		n.editLocked(func() {
			if file, exists := n.disks[n.disk][request.Shard.Shard]; exists {
				if inspection.Report = &file; file.Info.Form != cluster.ParityFragment {
					held.AddRange(uint64(file.Info.Stripe.Bounds[file.Info.Fragment]), uint64(file.End))
				}
				if n.lacksFirstNeedle != nil && n.lacksFirstNeedle(file.Info.Generation) {
					held.Remove(0)
				}
			}
		})
		inspection.Held, inspection.Excluded = metadata.NewNeedleSet(held), metadata.NewNeedleSet(roaring.Flip(held, 0, cluster.MaxNeedleCount))
		return inspection, nil
	})
}

// canSupply reports whether the sources on running nodes hold every needle. The caller holds the mutex.
func (c *testCluster) canSupply(job protocol.Job) bool {
	fragmentCounts := map[cluster.JobID]int{}
	for _, source := range job.Sources {
		file, exists := c.disks[source.Report.Disk][source.Report.Info.Shard]
		isHolder := func(n *fakeNode) bool {
			return n.isRunning && n.node.Endpoint == source.Endpoint && n.disk == file.Disk
		}
		if !exists || file.Damaged || !slices.ContainsFunc(c.sites[source.Endpoint.Site].nodes, isHolder) {
			continue
		}
		fragmentCounts[file.Info.Stripe.ID]++
		// A fragment is rebuilt only from its stripe, or the outcome would depend on which loss is reported first.
		isWholeReplica := file.Info.Form == cluster.Replica && file.End >= job.NeedleCount && job.Kind != metadata.RebuildFragments
		if isWholeReplica || file.Info.Form != cluster.Replica && fragmentCounts[file.Info.Stripe.ID] >= cluster.NarrowWidth {
			return true
		}
	}
	return job.NeedleCount == 0
}

func (n *fakeNode) runJob(ctx context.Context, job protocol.Job) (result protocol.JobResult, err error) {
	tombstones := roaring.New()
	assert.NoError(n.t, tombstones.UnmarshalBinary(job.Tombstones))
	var intercept func(context.Context) error
	n.editLocked(func() {
		n.latestJob = job.ID
		tombstones.Or(n.omittedNeedles.ToBitmap())
		if intercept = n.interceptJob; !n.canSupply(job) && (n.omittedNeedles.IsZero() || !job.MayOmit) {
			err = errcode.Errorf(errcode.Corrupt, "no source has all %d needles", job.NeedleCount)
			return
		}
		if n.failsRebuilds && job.Kind == metadata.RebuildFragments {
			err = errcode.Errorf(errcode.Unavailable, "no reachable copy has the needle intact")
			return
		}
		result.Shards = statetest.NewJobOutput(job, func(start, end cluster.Sequence) uint32 {
			return uint32(tombstones.CardinalityInRange(uint64(start), uint64(end)))
		})
		for index, file := range result.Shards {
			file.Omitted = n.omittedNeedles
			result.Shards[index], n.disks[file.Disk][file.Info.Shard] = file, file
		}
	})
	if err == nil && intercept != nil {
		err = intercept(ctx)
	}
	return result, err
}

// openVolume allocates a volume for the node as its writer, and gives the write replicas the needle counts in order.
func (n *fakeNode) openVolume(needleCounts ...cluster.Sequence) cluster.Volume {
	node := n.newHeartbeat().Node
	volume := n.allocateOneVolume(protocol.AllocateVolumeRequest{WriterNode: node.Name, WriterProcess: node.Process, CommitsManifests: n.commitsManifests, ExpiresUnix: n.expiresUnix})
	n.editLocked(func() {
		for index, count := range needleCounts {
			writeReplica := slices.Concat(volume.ListWriteReplicas(cluster.SiteA), volume.ListWriteReplicas(cluster.SiteB))[index]
			n.disks[writeReplica.Disk][writeReplica.Shard] = metadata.ShardReport{
				Info: cluster.ShardInfo{Volume: volume.ID, Shard: writeReplica.Shard, Salt: volume.Salt, WriteReplica: true, StoredWriter: volume.StoredWriter},
				Disk: writeReplica.Disk, End: count, SizeBytes: int64(count) * needleBytes, Open: true,
			}
		}
	})
	return volume
}

// writeVolume fills a volume with 100 needles and closes it as a writer does.
func (n *fakeNode) writeVolume() cluster.Volume {
	volume := n.openVolume(100, 100, 100, 100)
	mustCall(n.testSite, protocol.SealVolume, protocol.SealVolumeRequest{Volume: volume.ID, WriterProcess: volume.WriterProcess, NeedleCount: new(cluster.Sequence(100))})
	for site, writeReplicas := range volume.WriteReplicas {
		for _, writeReplica := range writeReplicas {
			holder := n.sites[site].findNode(writeReplica.Node)
			holder.editLocked(func() { holder.editFile(writeReplica.Shard, closeFile) })
		}
	}
	return volume
}
