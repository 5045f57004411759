package scheduler

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
)

// confinementMemory is how long after a seal the next confined volume of the same writer counts as a repetition.
const confinementMemory = 10 * time.Minute

// confinementTable schedules the seals of confined volumes: open ones whose replicas in this site share a rack, although
// another rack has a machine. Only a sealed volume can be spread.
//
// A writer that avoids the other racks' stores gets a confined volume again. The delay therefore doubles with each
// repetition, or that writer would produce small volumes without end.
type confinementTable map[writerKey]confinementSeal

type writerKey struct {
	site cluster.Site
	node string
}

type confinementSeal struct {
	dueAt time.Time
	delay time.Duration
}

// scheduleSeal returns when to seal a confined volume.
func (t confinementTable) scheduleSeal(volume *state.Volume, firstDelay time.Duration) time.Time {
	writer := writerKey{volume.Volume.ID.GetIncarnation().GetSite(), volume.Volume.WriterNode}
	if createdAt, previous := time.Unix(volume.GetCreatedUnix()+1, 0), t[writer]; createdAt.After(previous.dueAt) {
		delay := firstDelay
		if createdAt.Sub(previous.dueAt) < confinementMemory {
			delay = 2 * max(previous.delay, time.Second)
		}
		t[writer] = confinementSeal{dueAt: createdAt.Add(delay), delay: delay}
	}
	return t[writer].dueAt
}
