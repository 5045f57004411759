package store

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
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
		if revoked := s.claims.revokeClaim(name, errFenced); !revoked.isForgotten {
			return disk.testifyFromMemory(name, revoked.acknowledgedCount), nil
		}
	}
	// The copy has no writer and can get none, so there is nothing to stop here.
	if err := disk.AwaitMount(ctx); err != nil {
		return rpc.FenceResponse{}, err
	}
	held := disk.findCopy(name)
	if held == nil {
		return rpc.FenceResponse{Testimony: rpc.NoTestimony, IsAbsent: !disk.isUnreadable(name) && !disk.isClone.Load()}, nil
	}
	// A torn append cannot be patched, so it gets the copy marked damaged, but it lies beyond the testimony.
	state := held.GetState()
	if isTorn := state.IntactEnd < state.End; !held.GetInfo().Original || held.IsDamaged() && !isTorn || disk.isClone.Load() {
		return rpc.FenceResponse{Testimony: rpc.NoTestimony}, nil
	}
	return rpc.FenceResponse{Testimony: rpc.Restarted, NeedleCount: state.IntactEnd}, nil
}

// testifyFromMemory takes the count that this process has acknowledged, not what the file holds.
// It is therefore exact whatever happened to the disk, and needs no wait for a sync or a creation in progress,
// whose result is never acknowledged.
func (d *Disk) testifyFromMemory(name volume.Name, needleCount cluster.Sequence) rpc.FenceResponse {
	if held := d.findCopy(name); needleCount > 0 && (held == nil || held.IsDamaged()) {
		// The count is still true, but its last needles may have reached no other replica. A final length that
		// included them could never be repaired to, so the other originals decide.
		return rpc.FenceResponse{Testimony: rpc.NoTestimony}
	}
	return rpc.FenceResponse{Testimony: rpc.Authoritative, NeedleCount: needleCount}
}
