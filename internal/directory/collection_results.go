package directory

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
)

func (s collectedSite) GetBlockedDuration() time.Duration {
	sinceUnix := s.leader.state.GetMeta().CollectionBlockedUnix
	if sinceUnix == 0 {
		return 0
	}
	return max(s.leader.options.Clock.GetWallTime().Sub(time.Unix(sinceUnix, 0)), 0)
}

func (s collectedSite) SetBlocked(ctx context.Context, isBlocked bool) error {
	if isBlocked == (s.leader.state.GetMeta().CollectionBlockedUnix != 0) {
		return nil
	}
	return s.commitResult(ctx, state.SetCollectionBlocked{IsBlocked: isBlocked})
}

func (s collectedSite) AddIncompleteManifests(ctx context.Context, id cluster.VolumeID, manifests metadata.NeedleSet) error {
	return s.commitResult(ctx, state.AddIncompleteManifests{Volume: id, Manifests: manifests})
}

func (s collectedSite) commitResult(ctx context.Context, command state.Command) error {
	_, err := s.leader.state.Propose(ctx, command)
	return err
}
