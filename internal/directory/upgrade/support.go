package upgrade

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// maxObservationAge is how long a reported build counts. A process that is silent for longer may have been rolled back.
const maxObservationAge = 4 * protocol.HeartbeatInterval

// process is a node or directory member, with the build that it last reported.
type process struct {
	name     string
	endpoint cluster.Endpoint
	build    cluster.Build
	silence  time.Duration
}

// support is the newest version that a set of processes allows, and why it is no newer.
type support struct {
	version cluster.Version
	blocker string
}

// restrictTo lowers s to what processes support. A large site always has dead machines, so processes that have been
// silent for absenceTimeout do not count, as long as they are fewer than half.
func (s support) restrictTo(kind string, processes []process, absenceTimeout time.Duration) support {
	slices.SortFunc(processes, func(a, b process) int { return cmp.Compare(a.name, b.name) })
	absentCount := 0
	for _, p := range processes {
		switch {
		case p.silence >= max(absenceTimeout, maxObservationAge):
			absentCount++
		case p.silence >= maxObservationAge:
			return support{blocker: fmt.Sprintf("%s %s does not answer", kind, p.name)}
		case p.build == cluster.Build{}:
			return support{blocker: fmt.Sprintf("%s %s runs an older build or has not reported yet", kind, p.name)}
		case p.build.NewestVersion < s.version:
			s = support{p.build.NewestVersion, fmt.Sprintf("%s %s runs build %s", kind, p.name, p.build)}
		}
	}
	if absentCount > 0 && 2*absentCount >= len(processes) {
		return support{blocker: fmt.Sprintf("%d of %d %ss do not answer", absentCount, len(processes), kind)}
	}
	return s
}
