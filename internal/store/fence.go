package store

import (
	"context"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/protocol"
)

var errFenced = errcode.Errorf(errcode.Conflict, "copy is fenced")

// fenceCopy serves protocol.FenceCopy.
func (s *Store) fenceCopy(ctx context.Context, request protocol.FenceRequest) (protocol.FenceResponse, error) {
	disk := s.FindDisk(request.Original.Disk)
	if disk == nil {
		return protocol.FenceResponse{Testimony: protocol.NoTestimony}, nil
	}
	name := volume.Name{Volume: request.Volume, Copy: request.Original.Copy}
	if request.Original.Process == s.node.Process {
		// This is the count that the process has acknowledged, not what the file holds. It is therefore exact whatever
		// happened to the disk, and needs no wait for a sync or a creation in progress.
		if revoked := s.claims.revokeClaim(name, errFenced); !revoked.isForgotten && !disk.isClone.Load() {
			return protocol.FenceResponse{Testimony: protocol.Authoritative, NeedleCount: revoked.acknowledgedCount}, nil
		}
	}
	if err := disk.AwaitMount(ctx); err != nil {
		return protocol.FenceResponse{}, err
	}
	response := protocol.FenceResponse{Testimony: protocol.Restarted}
	isPartlyRead := disk.isUnreadable(name)
	if held := disk.findCopy(name); held != nil {
		report := held.GetReport()
		response.NeedleCount, isPartlyRead = report.End, report.HasUnreadTail
	}
	if isPartlyRead {
		response.Testimony = protocol.PartlyRead
	}
	return response, nil
}
