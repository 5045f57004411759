package scheduler

import (
	"github.com/mipic/haystore/internal/protocol"
)

const unreadableSampleSize = 1000

// EstimateUnreadableCount returns about how many volumes only the other site can serve. It never waits for the scheduler.
func (s *Scheduler) EstimateUnreadableCount() (count int64, isKnown bool) {
	if !s.mutex.TryLock() {
		return 0, false
	}
	defer s.mutex.Unlock()
	var sampled protocol.VolumeCounts
	sampleSize := int64(0)
	for _, underReplication := range s.underReplicated {
		sampled.AddUnderReplication(underReplication)
		if sampleSize++; sampleSize == unreadableSampleSize {
			break
		}
	}
	return sampled.Unreadable * int64(len(s.underReplicated)) / max(sampleSize, 1), true
}
