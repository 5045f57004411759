package store

import (
	"context"
	"maps"
	"slices"
	"sort"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

var errRemovalOrdered = errcode.Errorf(errcode.Conflict, "directory is about to remove the copy")

// removalPermits has a permit for each shard of a disk whose latest inspection was as a candidate for removal. A
// delayed request therefore cannot remove a shard on which a later removal has relied.
type removalPermits struct {
	// mutex also orders the unmounting of a shard against its inspections.
	mutex   sync.Mutex
	permits map[volume.Name]removalPermit
}

type removalPermit struct {
	id       protocol.RemovalPermit
	issuedAt clock.Instant
}

func (p removalPermit) isExpired(now clock.Instant) bool {
	return now.Sub(p.issuedAt) > protocol.RemovalPermitLifetime
}

func (p *removalPermits) issuePermit(name volume.Name, now clock.Instant) protocol.RemovalPermit {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.permits == nil {
		p.permits = map[volume.Name]removalPermit{}
	}
	maps.DeleteFunc(p.permits, func(_ volume.Name, permit removalPermit) bool { return permit.isExpired(now) })
	p.permits[name] = removalPermit{id: cluster.NewRandomID[protocol.RemovalPermit](), issuedAt: now}
	return p.permits[name].id
}

func (p *removalPermits) cancelPermit(name volume.Name) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.permits, name)
}

// redeemPermit calls unmount if the permit is valid, and reports whether it was.
func (p *removalPermits) redeemPermit(name volume.Name, id protocol.RemovalPermit, now clock.Instant, unmount func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if permit, exists := p.permits[name]; !exists || permit.id != id || permit.isExpired(now) {
		return false
	}
	delete(p.permits, name)
	unmount()
	return true
}

func (s *Store) locateShard(ctx context.Context, shard metadata.ShardAddress) (*Disk, volume.Name, error) {
	disk, name := s.FindDisk(shard.Disk), volume.Name{Volume: shard.Volume, Shard: shard.Shard}
	if disk == nil {
		return nil, name, errcode.Errorf(errcode.Conflict, "store has no disk %s", shard.Disk)
	}
	return disk, name, disk.AwaitMount(ctx)
}

// inspectShard serves protocol.InspectShard.
func (s *Store) inspectShard(ctx context.Context, request protocol.InspectShardRequest) (inspection protocol.ShardInspection, err error) {
	disk, name, err := s.locateShard(ctx, request.Shard)
	if err != nil {
		return inspection, err
	}
	disk.removalPermits.cancelPermit(name)
	if request.IsCandidate && s.claims.revokeClaim(name, errRemovalOrdered).writer != nil {
		return inspection, errcode.Errorf(errcode.Unavailable, "copy %s is fenced, but its last write has not returned", name.Shard)
	}
	// In this order, a file that opens in between is not taken for absent.
	isUnreadable := disk.isUnreadable(name)
	if shard := disk.findShard(name); shard != nil {
		inspection = shard.inspectNeedles(ctx, request.Check)
	} else if !isUnreadable {
		inspection.Excluded = metadata.NewNeedleSet(roaring.Flip(roaring.New(), 0, cluster.MaxNeedleCount))
	}
	if request.IsCandidate {
		inspection.Permit = disk.removalPermits.issuePermit(name, s.clock.Now())
	}
	return inspection, context.Cause(ctx)
}

func (s *Shard) inspectNeedles(ctx context.Context, check metadata.NeedleSet) protocol.ShardInspection {
	report := s.GetReport()
	shard, excluded := roaring.New(), roaring.New()
	for sequence, extent := range s.GetIndex().IterateFrom(0) {
		if extent.Length > 0 {
			shard.Add(uint32(sequence))
		}
	}
	for _, sequence := range s.ListBadNeedles() {
		shard.Remove(uint32(sequence))
	}
	shard.AndNot(s.ListPurgedNeedles())
	for sequence := range report.End {
		if !s.MayHold(sequence) {
			excluded.Add(uint32(sequence))
		}
	}
	unreadEnd := sort.Search(cluster.MaxNeedleCount, func(sequence int) bool {
		return sequence >= int(report.End) && !s.MayHold(cluster.Sequence(sequence))
	})
	excluded.AddRange(uint64(unreadEnd), cluster.MaxNeedleCount)

	pace := s.Disk.NewPacer(metadata.PriorityRepair, nil)
	for sequence := range roaring.Values(roaring.And(shard, check.ToBitmap())) {
		status := s.CheckNeedle(ctx, cluster.Sequence(sequence), pace)
		if status == volume.NeedleVerified || ctx.Err() != nil {
			break
		}
		if shard.Remove(sequence); status == volume.NeedleBad {
			excluded.Add(sequence)
		}
	}
	return protocol.ShardInspection{Report: &report, Held: metadata.NewNeedleSet(shard), Excluded: metadata.NewNeedleSet(excluded)}
}

// removeShard serves protocol.RemoveShard.
func (s *Store) removeShard(ctx context.Context, request protocol.RemoveShardRequest) (protocol.Empty, error) {
	disk, name, err := s.locateShard(ctx, request.Shard)
	if err != nil {
		return protocol.Empty{}, err
	}
	if disk.isClone.Load() || disk.isNewerVersion(name) {
		return protocol.Empty{}, errcode.Errorf(errcode.Conflict, "disk %s has a clone, or copy %s has a newer format", disk.ID, name.Shard)
	}
	shard := disk.findShard(name)
	if shard != nil { // its needles may be the last that name those attempts
		if _, err := s.reportAttempts(ctx, shard.listLosingAttempts()); err != nil {
			return protocol.Empty{}, err
		}
	}
	if !disk.removalPermits.redeemPermit(name, request.Permit, s.clock.Now(), func() {
		shard = disk.unmountShard(name)
		disk.mutex.Lock()
		defer disk.mutex.Unlock()
		disk.unreadable[name] = errRemovalOrdered // until the files are gone, they may hold any needle
	}) {
		return protocol.Empty{}, errcode.Errorf(errcode.Conflict, "removal permit of copy %s has expired or was cancelled", name.Shard)
	}
	if err = disk.eraseUnstoredEntries(name.Volume); err != nil {
		if shard != nil {
			_ = shard.Close() // it takes no appends, so this performs no I/O
		}
	} else if shard != nil {
		err = shard.Remove()
		disk.logger.Debug("copy removed", "volume", name.Volume, "copy", name.Shard, "error", err)
	} else {
		err = disk.files.Remove(name) // unreadable, half removed by an earlier attempt, or absent
	}
	if err != nil {
		disk.recordWriteError(err)
		// A disk that has become read-only still serves what it has.
		if opened, openErr := disk.files.Open(name); openErr == nil {
			disk.remountShard(name, opened)
		}
		return protocol.Empty{}, err
	}
	disk.unmountShard(name)
	disk.mutex.Lock()
	disk.partialShards = slices.DeleteFunc(disk.partialShards, func(partial volume.Name) bool { return partial == name })
	disk.mutex.Unlock()
	s.metrics.removals.Inc()
	disk.refreshSpace()
	return protocol.Empty{}, nil
}
