package scrub

import "time"

// maxCatchUpTime is the unused time that later shards may make up for.
const maxCatchUpTime = 5 * time.Second

// rateLimit spaces the starts of whole shards, so that each is still read sequentially. A rate of zero is no limit.
type rateLimit struct {
	bytesPerSecond float64
	nextStart      time.Time
}

func (l *rateLimit) chargeShard(byteCount int64, now time.Time) {
	if l.bytesPerSecond > 0 {
		unusedTime := min(now.Sub(l.nextStart), maxCatchUpTime)
		l.nextStart = now.Add(time.Duration(float64(byteCount)/l.bytesPerSecond*float64(time.Second)) - unusedTime)
	}
}
