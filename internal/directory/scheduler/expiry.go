package scheduler

import (
	"time"
)

// maxVoteRetryDelay bounds the wait of an expiring volume while a time is unknown or lags.
const maxVoteRetryDelay = 10 * time.Minute

// getExpiryVoteTime returns when this site should vote for the volume's expiry, or zero for never. It goes by both
// sites' times, because a vote is final and one site's clocks may be wrong.
func (s *Scheduler) getExpiryVoteTime(assessed *assessment) time.Time {
	expiresUnix := assessed.Volume.Volume.ExpiresUnix
	if expiresUnix == 0 || assessed.Volume.HasExpiryVote(s.options.Site) {
		return time.Time{}
	}
	// The later site's time only paces the retries.
	expiresAt := time.Unix(int64(expiresUnix), 0)
	distance := expiresAt.Sub(assessed.Now.Add(assessed.ClockCorrection + assessed.ClockSpread))
	retryDelay := min(max(distance.Abs()/8, commandRetryDelay), maxVoteRetryDelay)
	siteUnixMilli := s.options.GetExpiryUnixMilli()
	if siteUnixMilli == 0 {
		return assessed.Now.Add(retryDelay)
	}
	// A time that lags may catch up.
	return assessed.Now.Add(min(expiresAt.Sub(time.UnixMilli(siteUnixMilli)), max(distance, retryDelay)))
}
