package placement

import (
	"iter"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Both replicas of a volume go to machines that are partners, if possible. Two failed machines then lose a volume of
// their site only if they are partners. See journal/partners.md.
const (
	// partnerShare of all pairs of machines are partners.
	partnerShare = 0.04
	// minPartnerCount raises that share in a small site, so that uploads and repairs can still spread.
	minPartnerCount = 16
)

// arePartners depends only on the two names, so no change to other machines alters it. The partners at a lower share
// are a subset of those at a higher one.
func arePartners(first, second string, share float64) bool {
	return float64(xxhash.Sum64String(min(first, second)+"/"+max(first, second))) <= share*math.MaxUint64
}

// listPartnerDisks returns the disks, which are sorted by Node, of machine's partners.
func listPartnerDisks(disks []Disk, machine string) []Disk {
	nodeCount := 0
	for range splitByNode(disks) {
		nodeCount++
	}
	share := max(partnerShare, minPartnerCount/float64(max(nodeCount-1, 1)))
	var partners [][]Disk
	for nodeDisks := range splitByNode(disks) {
		if arePartners(machine, nodeDisks[0].Machine, share) {
			partners = append(partners, nodeDisks)
		}
	}
	return slices.Concat(partners...)
}

// splitByNode yields the disks of each node. It reads only two disks of a node that has as many as the previous one.
func splitByNode(disks []Disk) iter.Seq[[]Disk] {
	return func(yield func([]Disk) bool) {
		for rest, count := disks, 1; len(rest) > 0; rest = rest[count:] {
			if count > len(rest) || rest[count-1].Node != rest[0].Node {
				count = 1
			}
			for count < len(rest) && rest[count].Node == rest[0].Node {
				count++
			}
			if !yield(rest[:count]) {
				return
			}
		}
	}
}
