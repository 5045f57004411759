package store

import (
	"context"

	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/volume"
)

var errFenced = rpc.Errorf(rpc.CodeConflict, "copy is fenced")

// fenceCopy serves rpc.FenceCopy.
func (s *Store) fenceCopy(ctx context.Context, request rpc.FenceRequest) (rpc.FenceResponse, error) {
	disk := s.FindDisk(request.Original.Disk)
	if disk == nil {
		return rpc.FenceResponse{Testimony: rpc.NoTestimony}, nil
	}
	name := volume.Name{Volume: request.Volume, Copy: request.Original.Copy}
	if request.Original.Process == s.node.Process {
		// This is the count that the process has acknowledged, not what the file holds. It is therefore exact whatever
		// happened to the disk, and needs no wait for a sync or a creation in progress.
		if revoked := s.claims.revokeClaim(name, errFenced); !revoked.isForgotten && !disk.isClone.Load() {
			return rpc.FenceResponse{Testimony: rpc.Authoritative, NeedleCount: revoked.acknowledgedCount}, nil
		}
	}
	if err := disk.AwaitMount(ctx); err != nil {
		return rpc.FenceResponse{}, err
	}
	response := rpc.FenceResponse{Testimony: rpc.Restarted}
	isPartlyRead := disk.isUnreadable(name)
	if held := disk.findCopy(name); held != nil {
		report := held.GetReport()
		response.NeedleCount, isPartlyRead = report.End, report.HasUnreadTail
	}
	if isPartlyRead {
		response.Testimony = rpc.PartlyRead
	}
	return response, nil
}
