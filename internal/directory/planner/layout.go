package planner

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
)

// layout divides a volume's copies into those that provide its redundancy and the rest.
type layout struct {
	*Input
	// stripe is nil for a replicated volume.
	stripe                      *cluster.Stripe
	nominalCount, requiredCount int
	// kept holds complete copies that are not lost, on distinct machines, at most one for each fragment.
	kept, surplus []state.Copy
}

func newLayout(input *Input) *layout {
	l := &layout{Input: input, stripe: input.Volume.FindStripe(), nominalCount: cluster.ReplicasPerSite, requiredCount: 1}
	if l.stripe != nil {
		l.nominalCount, l.requiredCount = cluster.StripeFragments, cluster.DataFragments
	}
	for _, stored := range slices.SortedStableFunc(slices.Values(input.Volume.Copies), l.compareCopies) {
		if l.isUsable(stored) && len(l.kept) < l.nominalCount && !slices.ContainsFunc(l.kept, func(other state.Copy) bool {
			return l.Disks[other.Disk].Machine == l.Disks[stored.Disk].Machine || l.stripe != nil && other.Fragment == stored.Fragment
		}) {
			l.kept = append(l.kept, stored)
		} else {
			l.surplus = append(l.surplus, stored)
		}
	}
	return l
}

func (l *layout) isUsable(stored state.Copy) bool {
	return stored.IsInLayout(l.stripe) && stored.IsCompleteTo(l.getLength()) && l.Disks[stored.Disk].Availability != Lost
}

// getLength returns the number of needles that every replica needs. Without a final length, any needle of the longest
// copy may have been acknowledged.
func (l *layout) getLength() cluster.Sequence {
	if l.Volume.Sealed || l.FencedLength == nil {
		return l.Volume.FinalLength
	}
	return *l.FencedLength
}

// compareCopies sorts the copies that are most worth keeping first.
func (l *layout) compareCopies(left, right state.Copy) int {
	leftDisk, rightDisk := l.Disks[left.Disk], l.Disks[right.Disk]
	return cmp.Or(
		cmp.Compare(leftDisk.Availability, rightDisk.Availability),
		compareFlags(leftDisk.Draining, rightDisk.Draining),
		compareFlags(left.Open, right.Open),
		cmp.Compare(right.Generation, left.Generation),
	)
}

func compareFlags(left, right bool) int {
	switch {
	case left == right:
		return 0
	case left:
		return 1
	}
	return -1
}

// countCopies returns how many machines hold a usable replica, or how many distinct fragments are usable, on the
// disks that pass the filter.
func (l *layout) countCopies(filter func(Disk) bool) int {
	machines, fragments := map[string]bool{}, map[uint8]bool{}
	for _, stored := range l.Volume.Copies {
		if disk := l.Disks[stored.Disk]; l.isUsable(stored) && filter(disk) {
			machines[disk.Machine], fragments[stored.Fragment] = true, true
		}
	}
	if l.stripe != nil {
		return len(fragments)
	}
	return len(machines)
}

func isAvailable(disk Disk) bool { return disk.Availability == Available }

// IsReadableWithout reports whether the site can serve every needle of a volume from settled disks of other nodes.
// It needs only Volume, Disks and FencedLength of the input.
func IsReadableWithout(input Input, node string) bool {
	l := newLayout(&input)
	return input.Volume.Empty || l.countCopies(func(disk Disk) bool { return disk.IsSettled && disk.Node != node }) >= l.requiredCount
}

func (l *layout) describeShortfall() *rpc.Shortfall {
	readableCount := l.countCopies(isAvailable)
	if readableCount >= l.nominalCount && len(l.kept) == l.nominalCount {
		return nil
	}
	var reasons []string
	copyCount := 0
	for _, stored := range l.Volume.Copies {
		if !stored.IsInLayout(l.stripe) {
			continue
		}
		copyCount++
		if fault := l.describeFault(stored); fault != "" {
			reasons = append(reasons, fmt.Sprintf("copy %s on node %s %s", stored.ID, l.Disks[stored.Disk].Node, fault))
		}
	}
	if copyCount < l.nominalCount {
		reasons = append(reasons, fmt.Sprintf("%d of %d copies are on no known disk", l.nominalCount-copyCount, l.nominalCount))
	}
	return &rpc.Shortfall{
		Volume: l.Volume.Volume.ID, Reason: strings.Join(reasons, "; "),
		ReadableCount: min(readableCount, l.nominalCount-1), RequiredCount: l.requiredCount, NominalCount: l.nominalCount,
	}
}

func (l *layout) describeFault(stored state.Copy) string {
	switch availability := l.Disks[stored.Disk].Availability; {
	case stored.Damaged:
		return "is damaged"
	case !stored.IsCompleteTo(l.getLength()):
		return fmt.Sprintf("has %d of %d needles", stored.End, l.getLength())
	case availability == Lost:
		return "is lost"
	case availability == Unreachable:
		return "is unreachable"
	case slices.Contains(l.surplus, stored):
		return "duplicates another copy or shares its machine"
	}
	return ""
}

// isSettled reports whether every kept copy is known to exist in full right now.
func (l *layout) isSettled() bool {
	return !slices.ContainsFunc(l.kept, func(stored state.Copy) bool { return stored.Open || !l.Disks[stored.Disk].IsSettled })
}

// getSizeBytes estimates the size of one replica.
func (l *layout) getSizeBytes() (sizeBytes int64) {
	for _, stored := range l.Volume.Copies {
		if stored.Stripe != nil {
			stored.SizeBytes *= cluster.DataFragments
		}
		sizeBytes = max(sizeBytes, stored.SizeBytes)
	}
	return sizeBytes
}

// countGarbage returns how many needles a kept copy stores, and how many of those are deleted.
func (l *layout) countGarbage(stored state.Copy) (garbageCount, storedCount int64) {
	start, end := cluster.Sequence(0), stored.End
	if stored.Stripe != nil {
		if stored.Fragment >= cluster.DataFragments {
			return 0, 0
		}
		start, end = stored.Stripe.Bounds[stored.Fragment], stored.Stripe.Bounds[stored.Fragment+1]
	}
	deletedCount := int64(countBelow(l.Tombstones, end) - countBelow(l.Tombstones, start))
	return max(deletedCount-int64(stored.DroppedCount), 0), int64(end-start) - int64(stored.DroppedCount)
}

// getGarbageShare returns the share of deleted needles in the stripe, or in the replica that has most.
func (l *layout) getGarbageShare() float64 {
	var worstShare float64
	var garbageTotal, storedTotal int64
	for _, stored := range l.kept {
		garbageCount, storedCount := l.countGarbage(stored)
		worstShare = max(worstShare, float64(garbageCount)/float64(max(storedCount, 1)))
		garbageTotal, storedTotal = garbageTotal+garbageCount, storedTotal+storedCount
	}
	if l.stripe == nil {
		return worstShare
	}
	return float64(garbageTotal) / float64(max(storedTotal, 1))
}
