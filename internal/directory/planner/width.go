package planner

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// WideSupport says whether a site can hold wide stripes that survive the loss of any rack.
type WideSupport uint8

// The degrees of support. The step between them keeps one loss, and its reversal, from rewriting every volume twice.
const (
	// WideUnsupported makes a wide stripe narrow when it has to move, or has too many fragments in one rack.
	WideUnsupported WideSupport = iota
	// WideKept repairs, moves and compacts wide stripes, but widens no other.
	WideKept
	// WideAllowed is at least WideKept after the loss of any rack.
	WideAllowed
)

// GetWideSupport takes the number of machines in each rack. Each one under the empty label counts as a rack of its own.
func GetWideSupport(machineCounts map[string]int) WideSupport {
	fragmentCount, maxLostCount := machineCounts[""], 1
	for rack, machineCount := range machineCounts {
		if count := min(machineCount, cluster.ParityFragments); rack != "" {
			fragmentCount, maxLostCount = fragmentCount+count, max(maxLostCount, count)
		}
	}
	switch {
	case fragmentCount-maxLostCount >= cluster.WideFragments:
		return WideAllowed
	case fragmentCount >= cluster.WideFragments:
		return WideKept
	}
	return WideUnsupported
}

func (l *layout) isWide() bool { return l.getWidth() > cluster.NarrowWidth }

// isTooWide reports whether the site has shrunk below the volume's stripe.
func (l *layout) isTooWide() bool { return l.isWide() && l.WideSupport == WideUnsupported }

// getWideningTime returns from when the volume should have a wide stripe, or zero for never.
func (l *layout) getWideningTime() time.Time {
	age := l.Policy.WideStripesAfter
	if age == 0 || l.WideSupport != WideAllowed || l.Volume.MissingCount > 0 || l.expiresWithin(age) {
		return time.Time{}
	}
	return time.Unix(getSealedUnix(l.Volume), 0).Add(age)
}

// chooseWidth returns the width of a new stripe. A compaction or repair does not widen, so that it needs no further machine.
func (l *layout) chooseWidth(purpose Purpose) int {
	widenAt, mayWiden := l.getWideningTime(), purpose == Widen || purpose == Convert || purpose == Resync
	switch {
	case mayWiden && !widenAt.IsZero() && !l.Now.Before(widenAt):
		return cluster.WideWidth
	case l.isTooWide() && (purpose == Compact || purpose == Resync):
		return cluster.NarrowWidth
	}
	return l.getWidth()
}

// addNarrowFallback returns the chain of job with a narrow stripe in it, if that can replace a wide stripe for which too
// few machines respond, or the larger replicas that a wide stripe would become. It precedes those replicas, or comes last.
func (l *layout) addNarrowFallback(job *Job) *Job {
	var replaced *Job
	link := &job
	for ; *link != nil && (*link).Kind != metadata.BuildReplicas; link = &(*link).Fallback {
		if next := *link; replaced == nil && next.Kind == metadata.BuildStripe && next.Purpose != Widen && len(next.Targets) == cluster.WideFragments {
			replaced = next
		}
	}
	if replicas := *link; replaced == nil && replicas != nil && l.isWide() && len(l.kept) >= l.requiredCount && !l.CannotRebuild && !replicas.MayOmit {
		replaced = replicas
	}
	if replaced == nil {
		return job
	}
	narrow := l.planEncoding(cluster.NarrowWidth, replaced.Purpose, replaced.Urgency)
	narrow.Placement.Priority, narrow.MayUseFlash, narrow.RequiresLackOfSpace = replaced.Placement.Priority, replaced.MayUseFlash, replaced.RequiresLackOfSpace
	narrow.Fallback, *link = *link, narrow
	return job
}
