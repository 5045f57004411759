package sitesync

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// resendEmptyTakedowns sends all takedowns of empty objects, of which the peer commits those that it lacks. They are links,
// which no digest covers and no store repeats, and a peer that was rebuilt from old disks of this site takes no second
// scan. Once for each session is enough, because a change of disks in either site ends the session.
func (s *Sender) resendEmptyTakedowns(ctx context.Context, peer metadata.PeerIdentity) {
	if s.local.GetMeta().ClusterVersion < cluster.Version6 { // an older build commits the known ones too
		return
	}
	for start := cluster.VolumeID(0); ctx.Err() == nil; {
		request, next := metadata.SyncBatch{IsRepair: true}, start
		err := s.local.View(func(view state.View) (err error) {
			request.SyncRecords.CopyLinks, next, err = view.ReadEmptyTakedowns(start, pair.MaxPushBytes)
			return err
		})
		if err == nil && len(request.SyncRecords.CopyLinks) > 0 {
			_, err = s.pushSyncRecordsTo(ctx, peer, request)
		}
		if err != nil {
			s.logger.Debug("cannot resend the takedowns of empty objects", "error", err)
			wakeup.Sleep(ctx, digestInterval)
		} else if start = next; next == 0 {
			return
		}
	}
}
