package gateway

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sitetime"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// peerTimeInterval leaves the gateway's own directory time to answer first.
const peerTimeInterval = 3 * protocol.HeartbeatInterval

// fetchPeerTime asks the other site for the time until the gateway has one, so that reads need only either directory.
func (s *Service) fetchPeerTime(ctx context.Context) {
	for wakeup.Sleep(ctx, peerTimeInterval); ctx.Err() == nil && !s.Objects.ExpiryClock.HasSiteTime(); wakeup.Sleep(ctx, peerTimeInterval) {
		reading, _ := s.PeerDirectory.ExchangeTime(ctx, sitetime.Count{})
		s.Objects.ExpiryClock.FollowLeader(reading)
	}
}

// AwaitUploadTime lets a gateway that has just started wait for the site's time, unless the link is down.
func (s *Service) AwaitUploadTime() error {
	s.Link.WatchLink()
	_, err := s.Objects.AwaitConfirmedTime(context.Background())
	return err
}

// GetURLTime returns the time by which URLs are signed and expire, if the other machines confirm it.
func (s *Service) GetURLTime() (time.Time, error) {
	_, err := s.Objects.ExpiryClock.GetTime()
	return s.Clock.GetWallTime(), err
}
