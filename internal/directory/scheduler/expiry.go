package scheduler

import (
	"time"
)

// getExpiryVoteTime returns when this site should vote for the volume's expiry, or zero for never. It goes by the
// site's clocks, because a vote is final and the leader's own may be wrong.
func (s *Scheduler) getExpiryVoteTime(assessed *assessment) time.Time {
	expiresUnix := assessed.Volume.Volume.ExpiresUnix
	if expiresUnix == 0 || assessed.Volume.HasExpiryVote(s.options.Site) {
		return time.Time{}
	}
	siteUnixMilli := s.options.Fleet.Clock.GetUnixMilli(time.Now())
	if siteUnixMilli == 0 {
		return assessed.Now.Add(max(time.Unix(int64(expiresUnix), 0).Sub(assessed.Now), commandRetryDelay))
	}
	return assessed.Now.Add(time.Unix(int64(expiresUnix), 0).Sub(time.UnixMilli(siteUnixMilli)))
}
