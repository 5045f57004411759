package scheduler

import (
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

const (
	fullVolumeBytes = 32 << 30
	// spareShare of a volume pool's uploads win their hedge, and so land in its spare volume.
	spareShare = 0.01
	// By an age of d days, deletedShare * (1 - 1/sqrt(1+d)) of the objects are deleted: two thirds of those within a week.
	deletedShare = 0.25
	// One in mirrorInterval volumes also passes through the whole state machine, which is a hundred times slower.
	mirrorInterval = 101
)

// lifetimePool is one of a gateway's four sequences of open volumes.
type lifetimePool struct {
	siteIndex, nodeIndex int
	isSpare              bool
	needleBytes          int64
	// byteShare is of the gateway's uploads.
	byteShare float64
}

type lifetimeVolume struct {
	*state.Volume
	index      int
	volumePool *lifetimePool
	// dither, from 0 to 1, rounds counts at random.
	dither                float64
	moveFrom              cluster.DiskID
	examineAt, verifiedAt time.Time
	queuedAt              time.Time
	queuedUrgency         planner.Urgency
	// oldestDeleteAt is the time of the first delete that no rewrite has erased. It may lie in the future.
	oldestDeleteAt time.Time
}

// countDeletes counts ages from the sealing, so more deletes follow the conversion than really would.
func (v *lifetimeVolume) countDeletes(now time.Time) cluster.Sequence {
	if !v.Sealed || now.Unix() < v.SealedUnix {
		return 0
	}
	ageDays := float64(now.Unix()-v.SealedUnix) / day.Seconds()
	return cluster.Sequence(float64(v.FinalLength)*deletedShare*(1-1/math.Sqrt(1+ageDays)) + v.dither)
}

// getDeleteTime returns when countDeletes exceeds count, or zero if that is not within a century.
func (v *lifetimeVolume) getDeleteTime(count cluster.Sequence) time.Time {
	remainder := 1 - (float64(count+1)-v.dither)/(float64(v.FinalLength)*deletedShare)
	if remainder < 0.005 {
		return time.Time{}
	}
	return time.Unix(v.SealedUnix+1+int64((1/(remainder*remainder)-1)*day.Seconds()), 0)
}

// countErased returns how many of the deletes no remaining disk holds any more.
func (s *lifetimeSite) countErased(v *lifetimeVolume) cluster.Sequence {
	count := v.FinalLength
	for _, stored := range v.Shards {
		// A blank shard is the target of an aborted job. A lost disk is destroyed.
		if end := getErasedEnd(stored); end < stored.End && !stored.IsBlank() && s.disks[stored.Disk].Availability != planner.Lost {
			count = min(count, end)
		}
	}
	return count
}

// getErasedEnd returns the first sequence of the shard's range that it has not erased. Simulated parity has the range of its
// whole stripe.
func getErasedEnd(stored state.Shard) cluster.Sequence {
	start, _ := stored.GetRange()
	return start + cluster.Sequence(stored.DroppedCount+stored.Purged.Count)
}

func (v *lifetimeVolume) listTombstones(now time.Time) *roaring.Bitmap {
	tombstones := roaring.New()
	tombstones.AddRange(0, uint64(v.countDeletes(now)))
	return tombstones
}

// addGateways keeps one for each sampleFactor gateways of both sites that take uploads, and at least one in each site. They
// share the uploads evenly.
func (s *lifetimeSite) addGateways() {
	gatewayCount := max(int64(min(len(s.nodes), *lifetimeUploadGatewayCount*s.nodeCount/fleetNodeCount)), s.sampleFactor)
	for ; s.dailyBytes > 0 && int64(s.poolCount/4)*s.sampleFactor < 2*gatewayCount; s.poolCount += 4 {
		siteIndex, nodeIndex := s.poolCount/4%2, s.random.IntN(len(s.nodes))
		for _, class := range []lifetimePool{{needleBytes: 150e3, byteShare: 0.416}, {needleBytes: 4e6, byteShare: 0.584}} {
			for _, share := range []float64{1 - spareShare, spareShare} {
				volumePool := &lifetimePool{siteIndex, nodeIndex, share == spareShare, class.needleBytes, class.byteShare * share}
				s.scheduleEvent(s.now, func() { s.openVolume(volumePool) })
			}
		}
	}
}

func (s *lifetimeSite) getBytesPerSecond(volumePool *lifetimePool) float64 {
	siteRate := s.dailyBytes / day.Seconds() * float64(s.nodeCount) / fleetNodeCount / float64(s.sampleFactor)
	return siteRate * volumePool.byteShare / float64(s.poolCount/4)
}

// openVolume also schedules the volume's end, by the first of the writer's and the directory's causes.
func (s *lifetimeSite) openVolume(volumePool *lifetimePool) {
	v := &lifetimeVolume{Volume: &state.Volume{}, index: len(s.volumes), volumePool: volumePool, dither: s.random.Float64(), verifiedAt: s.now}
	created := &v.Volume.Volume
	*created = cluster.Volume{
		ID: cluster.VolumeID(v.index + 1), Salt: s.random.Uint32(), CreatedUnix: s.now.Unix(),
		WriterNode: s.nodes[volumePool.nodeIndex].Name, WriterProcess: lifetimeProcess,
	}
	request := placement.Request{Count: cluster.ReplicasPerSite, IsReplicated: true, FlashCount: cluster.ReplicasPerSite, PrefersRestarted: true, SizeBytes: 1 << 30}
	usesWriterStore := !volumePool.isSpare && cluster.PrefersWriterStore(fleetNodeCount)
	if volumePool.siteIndex == 0 && usesWriterStore {
		request.Prefer = []string{created.WriterNode}
	}
	restartAt := s.getRestartTime(volumePool.siteIndex, volumePool.nodeIndex)
	targets := s.chooseTargets(request)
	require.Len(s.t, targets, request.Count, "the site has no space for a new volume")
	for position, target := range targets {
		writeReplica := cluster.WriteReplica{Shard: cluster.ShardID(s.random.Uint64()), Disk: target.ID, Node: target.Node, Process: lifetimeProcess}
		created.WriteReplicas[0][position], created.WriteReplicas[1][position] = writeReplica, writeReplica
		v.Shards = append(v.Shards, state.Shard{ID: writeReplica.Shard, Disk: target.ID, WriteReplica: true, Open: true})
		remoteIndex := s.drawRemoteNode()
		if volumePool.siteIndex == 1 && usesWriterStore && position == 0 {
			remoteIndex = volumePool.nodeIndex
		}
		restartAt = planner.GetEarliest(restartAt, planner.GetEarliest(s.getRestartTime(0, s.disks[target.ID].nodeIndex), s.getRestartTime(1, remoteIndex)))
	}
	if v.index%mirrorInterval == 0 {
		v.Volume = s.machine.MustGetVolume(s.machine.MustApply(state.CreateVolume{Volume: *created}).Volume)
	}
	s.volumes[v.getID()] = v
	s.addShards(v, 1)

	withDelete := *v.Volume
	withDelete.GarbageSinceUnix = s.now.Unix()
	endAt, cause := restartAt, "restart"
	if deadline := s.getSealDeadline(&withDelete); deadline.Before(endAt) {
		endAt, cause = deadline, "deadline"
	}
	if seconds := fullVolumeBytes / s.getBytesPerSecond(volumePool); seconds < endAt.Sub(s.now).Seconds() {
		endAt, cause = s.now.Add(time.Duration(seconds)*time.Second), "full"
	}
	s.scheduleEvent(endAt, func() { s.replaceOpenVolume(v, cause) })
}

// fillWithReplicas adds sealed volumes of one needle that is never deleted. They are not mirrored in the state machine.
func (s *lifetimeSite) fillWithReplicas(disk placement.Disk) {
	s.options.Policy.ConvertMinBytes = math.MaxInt64
	request := placement.Request{Count: 1, IsReplicated: true, Existing: []placement.Location{s.disks[disk.ID].Location}}
	for range int64(hardDiskBytes) / fullVolumeBytes {
		v := &lifetimeVolume{Volume: &state.Volume{SealedUnix: s.now.Unix()}, index: len(s.volumes)*mirrorInterval + 1, volumePool: &lifetimePool{needleBytes: fullVolumeBytes}}
		v.Volume.Volume.ID, v.Sealed, v.IsExact, v.FinalLength = cluster.VolumeID(v.index), true, true, 1
		for _, id := range []cluster.DiskID{disk.ID, s.chooseTargets(request)[0].ID} {
			v.Shards = append(v.Shards, state.Shard{ID: cluster.ShardID(s.random.Uint64()), Disk: id, End: 1, SizeBytes: fullVolumeBytes})
		}
		s.volumes[v.getID()] = v
		s.addShards(v, 1)
	}
}

func (v *lifetimeVolume) getID() cluster.VolumeID { return v.Volume.Volume.ID }

func (s *lifetimeSite) replaceOpenVolume(v *lifetimeVolume, cause string) {
	if v.Sealed {
		return
	}
	s.totals.sealCounts[cause]++
	length := cluster.Sequence(float64(s.now.Unix()-v.GetCreatedUnix())*s.getBytesPerSecond(v.volumePool)/float64(v.volumePool.needleBytes) + v.dither)
	s.applyCommand(v, state.SealVolume{Volume: v.getID(), FinalLength: &length, IsExact: true})
	for _, stored := range slices.Clone(v.Shards) {
		if s.disks[stored.Disk].Availability == planner.Available {
			report := v.GetReport(stored)
			report.Open, report.End, report.SizeBytes = false, length, int64(length)*v.volumePool.needleBytes
			s.applyCommand(v, state.UpdateShard{Volume: v.getID(), Shard: stored.GetKey(), Process: lifetimeProcess, Report: &report})
			if s.disks[stored.Disk].IsFlash {
				s.totals.flashWriteBytes += report.SizeBytes
			}
		}
	}
	v.oldestDeleteAt = v.getDeleteTime(0)
	s.examineRecord(v)
	s.demoteExcess(v)
	s.openVolume(v.volumePool)
}

// addShards adds a volume's shards to their disks if sign is 1, and removes them if it is -1.
func (s *lifetimeSite) addShards(v *lifetimeVolume, sign int64) {
	for _, stored := range v.Shards {
		var load float64
		if stored.Open {
			load = float64(sign*state.GetOpenWeight(v.volumePool.isSpare)) / state.ActiveWeight
		}
		s.addUsage(stored.Disk, sign*stored.SizeBytes, load)
		addToCounter(s.disks[stored.Disk].shardCounts, v.getID(), sign)
	}
}

// applyCommand makes the commands' edits to a record in memory, and compares a mirrored one with the state machine's.
func (s *lifetimeSite) applyCommand(v *lifetimeVolume, commands ...state.Command) {
	s.addShards(v, -1)
	defer s.addShards(v, 1)
	for _, command := range commands {
		editRecord(v.Volume, command, s.now.Unix())
		if v.index%mirrorInterval == 0 {
			s.machine.Now = s.now
			s.machine.MustApply(command)
			stored := s.machine.MustGetVolume(v.getID())
			if v.Revision, v.FeedVersion = stored.Revision, stored.FeedVersion; len(v.Shards) == 0 {
				v.Shards = nil
			}
			require.Equal(s.t, stored, v.Volume, "after %+v", command)
		}
	}
}

func editRecord(volume *state.Volume, command state.Command, nowUnix int64) {
	switch c := command.(type) {
	case state.SealVolume:
		c.EditVolume(volume, nowUnix)
	case state.ReviseVolume:
		c.EditVolume(volume, nowUnix)
	case state.CommitJob:
		c.EditVolume(volume)
	case state.RecordPurge:
		c.EditVolume(volume)
		c.MarkAbsentParity(volume)
	case state.AbortJob:
		c.EditVolume(volume)
	case state.StartJob:
		volume.Job, c.Job.StartedUnix = &c.Job, nowUnix
	case state.RecordGarbage:
		volume.Garbage = c.Garbage
	case state.UpdateShard:
		if c.IsRemoved {
			volume.ForgetShards(c.Shard)
		} else {
			volume.RecordShard(*c.Report)
		}
	}
}
