package history

import (
	"net/http"
	"slices"
	"strings"
	"time"
)

// ExpiryVisibilityLimit is how long after its expiry an object may be served, by a gateway whose clock is behind.
const ExpiryVisibilityLimit = 5 * time.Second

func (e Event) isExpiredAt(at time.Time) bool {
	return e.ExpiresUnix != 0 && at.Unix() >= e.ExpiresUnix
}

// isRefusedAfterItsTTL reports whether an upload lasted for its whole TTL, and got the error for that.
func (e Event) isRefusedAfterItsTTL() bool {
	ttl := time.Duration(e.Content.TTLSeconds) * time.Second
	return ttl > 0 && e.End.Sub(e.Start) >= ttl && e.Reply.Status == http.StatusBadRequest &&
		strings.Contains(e.Reply.Message, "invalid_ttl") && strings.Contains(e.Reply.Message, "expired before its upload ended")
}

// isRefusedAfterGroupExpiry reports whether an upload got object_expired when the object of another attempt may have expired.
func (c *checker) isRefusedAfterGroupExpiry(upload Event) bool {
	ttl := time.Duration(upload.Content.TTLSeconds) * time.Second
	return ttl > 0 && upload.Reply.Status == http.StatusGone && upload.getGroupName() != "" &&
		slices.ContainsFunc(c.groups[upload.getGroupName()], func(attempt Event) bool { return upload.End.Add(c.clockSkew).Sub(attempt.Start) >= ttl })
}

// checkExpiry compares the expiry of an acknowledged upload with its TTL.
func (c *checker) checkExpiry(event Event) {
	if event.Kind != Upload || !event.IsAcknowledged() || event.Content.TTLSeconds == 0 && event.ExpiresUnix == 0 {
		return
	}
	// The ID may be that of an earlier attempt, whose answer was lost.
	start := event.Start
	for _, attempt := range c.groups[event.getGroupName()] {
		start = getEarlier(start, attempt.Start)
	}
	origin := time.Unix(event.ExpiresUnix-event.Content.TTLSeconds, 0)
	if event.Content.TTLSeconds == 0 || origin.Before(start.Add(-c.clockSkew-ExpiryVisibilityLimit)) || origin.After(event.End.Add(c.clockSkew+time.Second)) {
		c.report(Protocol, event, "expiry is %d for a TTL of %d s", event.ExpiresUnix, event.Content.TTLSeconds)
	}
	if event.isExpiredAt(event.Start.Add(-c.clockSkew - ExpiryVisibilityLimit)) {
		c.report(Protocol, event, "acknowledged with an ID that expired at %d", event.ExpiresUnix)
	}
}

// checkUnexpired includes the time for which a cache may serve the reply.
func (c *checker) checkUnexpired(read, upload Event) {
	if upload.isExpiredAt(read.Start.Add(parseCacheLifetime(read.Reply.CacheControl) - c.clockSkew - ExpiryVisibilityLimit)) {
		c.report(DeleteFinality, read, "visible after its expiry at %d", upload.ExpiresUnix)
	}
}
