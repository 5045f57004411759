package store

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/protocol"
)

var errFenced = errcode.Errorf(errcode.Conflict, "copy is fenced")

// fenceShard serves protocol.FenceShard.
func (s *Store) fenceShard(ctx context.Context, request protocol.FenceRequest) (protocol.FenceResponse, error) {
	disk := s.FindDisk(request.WriteReplica.Disk)
	if disk == nil {
		return protocol.FenceResponse{LengthSource: protocol.DiskAbsent}, nil
	}
	name := volume.Name{Volume: request.Volume, Shard: request.WriteReplica.Shard}
	if request.WriteReplica.Process == s.node.Process {
		// This is the count that the process has acknowledged, not what the file holds. It is therefore exact whatever
		// happened to the disk, and needs no wait for a sync or a creation in progress.
		if revoked := s.claims.revokeClaim(name, errFenced); !revoked.isForgotten && !disk.isClone.Load() {
			return protocol.FenceResponse{LengthSource: protocol.Authoritative, NeedleCount: revoked.acknowledgedCount, UnconfirmedCount: revoked.receivedCount - min(revoked.acknowledgedCount, revoked.receivedCount)}, nil
		}
	}
	if err := disk.AwaitMount(ctx); err != nil {
		return protocol.FenceResponse{}, err
	}
	response := protocol.FenceResponse{LengthSource: protocol.Restarted}
	isPartlyRead := disk.isUnreadable(name)
	if shard := disk.findShard(name); shard != nil {
		report := shard.GetReport()
		response.NeedleCount, isPartlyRead = report.End, report.HasUnreadTail
	}
	if isPartlyRead {
		response.LengthSource = protocol.PartlyRead
	}
	return response, nil
}

// FindAcknowledgedEnd returns how many appends this store has confirmed so far, without fencing it. That is nil unless one of
// writeReplicas was assigned to this process. The greatest result of a read quorum bounds the acknowledged needles.
func (s *Store) FindAcknowledgedEnd(id cluster.VolumeID, writeReplicas []cluster.WriteReplica) *cluster.Sequence {
	for _, writeReplica := range writeReplicas {
		if disk := s.FindDisk(writeReplica.Disk); writeReplica.Process != s.node.Process || disk == nil || disk.isClone.Load() {
			continue
		}
		if count, isKnown := s.claims.getAcknowledgedCount(volume.Name{Volume: id, Shard: writeReplica.Shard}); isKnown {
			return &count
		}
	}
	return nil
}
