package remotesite

import (
	"slices"
	"time"
)

const (
	// silenceTimeout is how long a probe, and every request after it, may be unanswered. The first such probe leaves within
	// pollInterval of a cut, and the link counts as down within another, so it takes at most 1.3 s.
	silenceTimeout = 900 * time.Millisecond
	// minUnansweredPolls keeps a pause of this machine from looking like an outage. It includes the current poll.
	minUnansweredPolls = 4
)

// pollHistory holds the times of the last polls in ascending order. Each that follows an unanswered one has probed every connected peer.
type pollHistory []time.Duration

func (h *pollHistory) recordPoll(startedAt time.Duration) {
	*h = append((*h)[max(len(*h)-int(2*silenceTimeout/pollInterval), 0):], startedAt)
	slices.Sort(*h) // polls may overlap
}

// listUnanswered takes the time at which the latest answered request was sent.
func (h *pollHistory) listUnanswered(lastAnsweredAt time.Duration) pollHistory {
	answeredCount, _ := slices.BinarySearch(*h, lastAnsweredAt+1)
	return (*h)[answeredCount:]
}

// isSilent reports whether these unanswered polls amount to an outage.
func (h *pollHistory) isSilent() bool {
	return len(*h) >= minUnansweredPolls && (*h)[len(*h)-1]-(*h)[0] >= silenceTimeout
}
