package directory

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// auditForUnknownVolume waits for the term's first audit if volume id has no record, because its shards may have been
// reported only to an earlier leader.
func (l *leader) auditForUnknownVolume(ctx context.Context, id cluster.VolumeID) error {
	volume, err := l.state.GetVolume(id)
	if err == nil && volume == nil {
		_, err = l.auditor.ContinueAudit(ctx)
	}
	return err
}

// checkVolumesKnown serves protocol.CheckVolumesKnown.
func (l *leader) checkVolumesKnown(ctx context.Context, _ protocol.Empty) (protocol.Empty, error) {
	if err := l.auditor.CheckVolumesKnown(ctx); err != nil {
		return protocol.Empty{}, errcode.Errorf(errcode.Conflict, "site %s: %v", l.options.Endpoint.Site, err)
	}
	return protocol.Empty{}, l.sender.AwaitConfirmation(ctx, l.state.GetMeta().OutboxEnd)
}

// guardedSite is a collector.Site that deletes nothing while a volume that the pass has not listed may hold a manifest.
type guardedSite struct {
	collectedSite
	// adoptedCount is Meta.AdoptedCount before the listing of the current pass.
	adoptedCount atomic.Uint64
}

func (s *guardedSite) ListVolumes(ctx context.Context, start cluster.VolumeID) (map[cluster.ProcessID][]cluster.VolumeID, cluster.VolumeID, error) {
	if start == 0 {
		s.adoptedCount.Store(s.leader.state.GetMeta().AdoptedCount)
	}
	return s.collectedSite.ListVolumes(ctx, start)
}

func (s *guardedSite) DeleteNeedles(ctx context.Context, needles []cluster.NeedleKey, areDiscards bool) error {
	if len(needles) == 0 {
		return nil
	}
	if err := s.checkListingComplete(ctx); err != nil {
		return err
	}
	return s.collectedSite.DeleteNeedles(ctx, needles, areDiscards)
}

func (s *guardedSite) checkListingComplete(ctx context.Context) error {
	l := s.leader
	ctx, cancel := context.WithTimeout(ctx, collectorCallTimeout)
	defer cancel()
	_, err := l.checkVolumesKnown(ctx, protocol.Empty{})
	if err == nil {
		_, err = rpc.CallDirectory(ctx, l.options.PeerDirectory, protocol.CheckVolumesKnown, protocol.Empty{})
	}
	if err == nil && l.state.GetMeta().AdoptedCount != s.adoptedCount.Load() {
		err = errors.New("a volume was adopted during the search")
	}
	if err != nil {
		return fmt.Errorf("check for unknown volumes: %w", err)
	}
	return nil
}
