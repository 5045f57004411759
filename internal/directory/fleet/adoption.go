package fleet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// The state adopts an unknown volume from the report of a closed shard. The leader handles the other shards: those that
// are open, those reported before cluster version 3, and those that only an audit reveals.

const (
	adoptionInterval = 500 * time.Millisecond
	fenceTimeout     = 2 * time.Second

	unknownVolumeReason = "the directory has no record of it; unless it is adopted soon, its key or its superblocks are lost: " +
		"restore a newer backup, or move the unexplained files away"
)

// unknownShard is a report by process, with the recorded ID of its disk.
type unknownShard struct {
	process cluster.ProcessID
	report  metadata.ShardReport
	// isAttempted is set if the volume had no record after adoptShard. The next report clears it.
	isAttempted bool
}

func (s unknownShard) getKey() state.ShardKey {
	return state.ShardKey{Shard: s.report.Info.Shard, Disk: s.report.Disk}
}

// queueUnknownShards queues the unrecorded shards of unknown and adopted volumes, and returns the unknown volumes.
func (f *Fleet) queueUnknownShards(disk cluster.DiskID, process cluster.ProcessID, reports []metadata.ShardReport) (unknown []cluster.VolumeID, err error) {
	var found []unknownShard
	err = f.options.State.View(func(view state.View) error {
		for _, report := range reports {
			record, stored, err := findShard(view, disk, state.DiskShardKey{Volume: report.Info.Volume, Shard: report.Info.Shard})
			if err != nil {
				return err
			}
			if record == nil {
				unknown = append(unknown, report.Info.Volume)
			}
			if report.Disk = disk; record == nil || record.IsAdopted() && (stored == nil || report.Open) {
				found = append(found, unknownShard{process: process, report: report})
			}
		}
		return nil
	})
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, shard := range found {
		f.unknownShards[shard.getKey()] = shard
	}
	return unknown, err
}

func (f *Fleet) listUnknownShards() []unknownShard {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.SortedFunc(maps.Values(f.unknownShards), func(left, right unknownShard) int {
		return cmp.Compare(left.report.Info.Shard, right.report.Info.Shard)
	})
}

// AdoptUnknownVolumes runs until ctx ends. After auditDelay it audits once, for the shards
// that no inventory reports to this leader.
func (a *Auditor) AdoptUnknownVolumes(ctx context.Context, auditDelay time.Duration) {
	f := a.fleet
	for startedAt, isAudited := time.Now(), false; ctx.Err() == nil; wakeup.Sleep(ctx, adoptionInterval) {
		if !isAudited && time.Since(startedAt) >= auditDelay {
			_, err := a.RunAudit(ctx)
			isAudited = err == nil
		}
		for _, shard := range f.listUnknownShards() {
			if err := f.adoptShard(ctx, shard); err != nil {
				f.options.Logger.Debug("cannot adopt a copy yet", "volume", shard.report.Info.Volume, "error", err)
				continue
			}
			f.recordAdoptionAttempt(shard)
		}
		if err := f.settleSkippedStores(ctx); err != nil {
			f.options.Logger.Debug("cannot settle the skipped stores", "error", err)
		}
	}
}

// adoptShard returns nil once nothing more can be done with the report.
func (f *Fleet) adoptShard(ctx context.Context, shard unknownShard) error {
	info, disk := shard.report.Info, f.GetDisk(shard.report.Disk)
	record, err := f.options.State.GetVolume(info.Volume)
	switch {
	case err != nil || disk.Process != shard.process: // the next process sends an inventory
		return err
	case shard.isAttempted && !f.options.State.GetMeta().NamesNewLostKey(shard.report): // the attempt may precede cluster version 4
		return nil
	case shard.report.Open && !disk.IsSettled:
		return fmt.Errorf("node %s does not respond", disk.Node)
	case shard.report.Open:
		ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
		defer cancel()
		replica := cluster.WriteReplica{Shard: info.Shard, Disk: disk.LabelID, Node: disk.Node, Process: shard.process}
		_, err = rpc.Call(ctx, f.options.Client, disk.Endpoint, protocol.FenceShard, protocol.FenceRequest{Volume: info.Volume, WriteReplica: replica})
	case record == nil || record.FindShard(shard.getKey()) == nil:
		_, err = f.options.State.Propose(ctx, state.ReportShards{Process: shard.process, Disk: shard.report.Disk, Shards: []metadata.ShardReport{shard.report}})
	}
	return err
}

// CheckVolumesKnown returns an error if a store of this site may hold a volume that the directory lacks.
func (a *Auditor) CheckVolumesKnown(ctx context.Context) error {
	f := a.fleet
	if err := f.checkSkippedStores(); err != nil {
		return err
	}
	result, err := a.RunAudit(ctx)
	if err != nil {
		return err
	}
	if !result.unknownVolumes.IsEmpty() {
		return fmt.Errorf("volume %s: %s", cluster.VolumeID(result.unknownVolumes.Minimum()), unknownVolumeReason)
	}
	f.options.State.ReadTopology(func(topology *replicated.Topology) {
		for _, disk := range topology.Disks {
			if topology.Meta.Origin != 0 && !disk.Detached && disk.InventoryProcess == 0 {
				err = fmt.Errorf("node %s has not reported its volumes since the directory was rolled back: start or remove it", disk.Node)
			}
		}
	})
	return err
}
