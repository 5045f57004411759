package placement

import (
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Both replicas of a volume go to machines that are partners, if possible. Two failed machines then lose a volume of
// their site only if they are partners. See journal/decisions/directory/partners.md.
const (
	// partnerShare of all pairs of machines are partners.
	partnerShare = 0.04
	// minPartnerCount raises that share in a small site, so that uploads and repairs can still spread.
	minPartnerCount = 16
)

// arePartners depends only on the two names, so no change to other machines alters it. The partners at a lower share
// are a subset of those at a higher one.
func arePartners(first, second string, share float64) bool {
	pair := append(append(append(make([]byte, 0, 256), min(first, second)...), '/'), max(first, second)...)
	return float64(xxhash.Sum64(pair)) <= share*math.MaxUint64
}

// NodeIndex groups a list of disks by node. A search for partners visits every node, and would otherwise miss the
// processor's cache several times for each.
type NodeIndex []indexedNode

type indexedNode struct {
	machine string
	disks   []Disk
}

// NewNodeIndex refers to disks, which are sorted by Node. It is valid until one is added or removed.
func NewNodeIndex(disks []Disk) (nodes NodeIndex) {
	for start, end := 0, 0; start < len(disks); start = end {
		for end < len(disks) && disks[end].Node == disks[start].Node {
			end++
		}
		nodes = append(nodes, indexedNode{machine: strings.Clone(disks[start].Machine), disks: disks[start:end]}) // the clones are adjacent
	}
	return nodes
}

func (n NodeIndex) listPartnerDisks(machine string) []Disk {
	share := max(partnerShare, minPartnerCount/float64(max(len(n)-1, 1)))
	var partners [][]Disk
	for _, node := range n {
		if arePartners(machine, node.machine, share) {
			partners = append(partners, node.disks)
		}
	}
	return slices.Concat(partners...)
}
