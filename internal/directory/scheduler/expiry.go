package scheduler

import (
	"time"
)

// maxVoteRetryDelay bounds the wait of an expiring volume while a time is unknown.
const maxVoteRetryDelay = 10 * time.Minute

// getExpiryVoteTime returns when this site should vote for the volume's expiry, or zero for never. It goes by both
// sites' times, because a vote is final and one site's clocks may be wrong.
func (s *Scheduler) getExpiryVoteTime(assessed *assessment) time.Time {
	expiresUnix := assessed.Volume.Volume.ExpiresUnix
	if expiresUnix == 0 || assessed.Volume.HasExpiryVote(s.options.Site) {
		return time.Time{}
	}
	siteUnixMilli := s.options.GetExpiryUnixMilli()
	if siteUnixMilli == 0 {
		// The leader's own clock only paces the retries.
		distance := time.Unix(int64(expiresUnix), 0).Sub(assessed.Now).Abs()
		return assessed.Now.Add(min(max(distance/8, commandRetryDelay), maxVoteRetryDelay))
	}
	return assessed.Now.Add(time.Unix(int64(expiresUnix), 0).Sub(time.UnixMilli(siteUnixMilli)))
}
