package store

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	reportTimeout = 10 * time.Second
	reportBackoff = 500 * time.Millisecond
)

// reporter sends one disk's ReportShards calls, one at a time, until each is committed. Every attempt carries
// the current state of its shards. Nothing is persisted: a restarted store sends an inventory instead.
type reporter struct {
	disk   *Disk
	wakeup wakeup.Signal

	mutex          sync.Mutex
	changed        map[*Shard]struct{}
	needsInventory bool
	// isRequestStale is set if an inventory was committed after the current heartbeat was filled, so that the
	// reply may ask for the one that was just sent.
	isRequestStale   bool
	hasSentInventory bool
	// mayHaveUnknownJobs is set once a directory has asked for a second inventory. It was rebuilt or rolled back, so it may
	// not know the jobs that still write to the disk.
	mayHaveUnknownJobs bool
}

// queueBuiltShard reports a job's output, unless the directory is sure to learn of it from the job.
func (r *reporter) queueBuiltShard(built *Shard) {
	r.mutex.Lock()
	mayBeUnknown := r.mayHaveUnknownJobs
	r.mutex.Unlock()
	if mayBeUnknown {
		r.queueChange(built)
	}
}

func (r *reporter) queueChange(changed *Shard) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.changed[changed] = struct{}{}
	r.wakeup.Notify()
}

func (r *reporter) beginHeartbeat() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRequestStale = false
}

// setInventoryNeeded applies the reply to the current heartbeat.
func (r *reporter) setInventoryNeeded(isNeeded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.needsInventory = isNeeded && !r.isRequestStale; r.needsInventory {
		r.wakeup.Notify()
	}
}

func (r *reporter) sendReports(ctx context.Context) {
	for wasFailing := false; ctx.Err() == nil; {
		r.mutex.Lock()
		changed, isInventory := r.changed, r.needsInventory
		r.changed = map[*Shard]struct{}{}
		r.mayHaveUnknownJobs = r.mayHaveUnknownJobs || isInventory && r.hasSentInventory
		r.mutex.Unlock()
		if len(changed) == 0 && !isInventory {
			r.wakeup.WaitIndefinitely(ctx)
			continue
		}
		err := r.sendReport(ctx, changed, isInventory)
		if err != nil && !wasFailing && ctx.Err() == nil {
			r.disk.logger.Warn("cannot report copies to the directory", "error", err)
		}
		r.mutex.Lock()
		if wasFailing = err != nil; wasFailing {
			maps.Copy(r.changed, changed)
		} else if isInventory {
			r.needsInventory, r.isRequestStale, r.hasSentInventory = false, true, true
		}
		r.mutex.Unlock()
		if wasFailing {
			wakeup.Sleep(ctx, reportBackoff+rand.N(reportBackoff))
		}
	}
}

func (r *reporter) sendReport(ctx context.Context, changed map[*Shard]struct{}, isInventory bool) error {
	disk, node := r.disk, r.disk.store.node
	request := protocol.ReportShardsRequest{Node: node.Name, Process: node.Process, Disk: disk.ID, Inventory: isInventory}
	if isInventory {
		disk.store.inventoryMutex.Lock()
		defer disk.store.inventoryMutex.Unlock()
		request.Shards = disk.listInventory()
	} else {
		for shard := range changed {
			if disk.findShard(shard.getName()) == shard {
				request.Shards = append(request.Shards, shard.GetReport())
			}
		}
		if len(request.Shards) == 0 {
			return nil
		}
		// The order of a map with pointer keys would depend on addresses, which a simulation cannot replay.
		slices.SortFunc(request.Shards, func(left, right metadata.ShardReport) int { return cmp.Compare(left.Info.Shard, right.Info.Shard) })
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	return rpc.SendShardReport(ctx, disk.store.directory, request)
}

// listInventory reports an unreadable or partial shard as damaged, with only the identifiers from its file name. It omits
// one of a newer version.
func (d *Disk) listInventory() []metadata.ShardReport {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	reports := make([]metadata.ShardReport, 0, len(d.shards)+len(d.unreadable))
	for _, shard := range d.shards {
		reports = append(reports, shard.GetReport())
	}
	for name, err := range d.unreadable {
		if !isVersionError(err) {
			reports = append(reports, metadata.ShardReport{Info: cluster.ShardInfo{Volume: name.Volume, Shard: name.Shard}, Disk: d.ID, Damaged: true, HasUnreadTail: true})
		}
	}
	for _, name := range d.partialShards {
		if d.shards[name] == nil && d.unreadable[name] == nil {
			reports = append(reports, metadata.ShardReport{Info: cluster.ShardInfo{Volume: name.Volume, Shard: name.Shard}, Disk: d.ID, Damaged: true})
		}
	}
	return reports
}
