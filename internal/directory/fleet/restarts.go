package fleet

import (
	"maps"
	"time"
)

// rollingRestartDuration is twice the time in which a site restarts rack by rack.
const rollingRestartDuration = 2 * time.Hour

// plannedRestarts has the time at which each node last restarted under a reservation. A new leader starts with none.
type plannedRestarts map[string]time.Time

func (r *plannedRestarts) recordRestart(node string, now time.Time) {
	if *r == nil {
		*r = plannedRestarts{}
	}
	maps.DeleteFunc(*r, func(other string, _ time.Time) bool { return !r.hasRestarted(other, now) })
	(*r)[node] = now
}

// hasRestarted returns placement.Disk.HasRestarted.
func (r *plannedRestarts) hasRestarted(node string, now time.Time) bool {
	return now.Sub((*r)[node]) < rollingRestartDuration
}
