package main

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/simulator/network"
)

// The partitions in this file do less harm than the death of a few machines, so they do not suspend the checks of
// availability. Those machines count as impaired instead.

// minPartitionDuration lets monitorAvailability finish its probes, also beyond the end of the fault phase.
const minPartitionDuration = settlingTime + 3*probeTimeout

// cutPartly cuts the traffic between two groups. Each pair that it separates must have a machine in impaired.
func (f *fault) cutPartly(first, second, impaired []*machine) {
	f.recordChange("separates %v from %v", first, second)
	defer f.cutTraffic(func(sender, receiver *network.Host) bool { return hasHost(first, sender) && hasHost(second, receiver) })()
	defer addTemporarily(&f.partialCutCount, 1)()
	for _, m := range f.addTargets(impaired...) {
		defer addTemporarily(&m.partialCutCount, 1)()
	}
	time.Sleep(minPartitionDuration)
	f.waitForRepair()
}

// listLeaders omits a site whose leader is unknown.
func (s *simulation) listLeaders(sites ...cluster.Site) []*machine {
	return s.listMachines(func(m *machine) bool {
		return !m.isNode() && slices.Contains(sites, m.site) && m.name == s.status.Sites[m.site].Directory.Leader
	})
}

func cutLeaders(f *fault) {
	f.cutPartly(f.listLeaders(cluster.SiteA), f.listLeaders(cluster.SiteB), f.listLeaders(bothSites...))
}

// cutLeaderFromNodes leaves a leader one node of its site.
func cutLeaderFromNodes(f *fault) {
	site := pickElement(bothSites)
	leader, nodes := f.listLeaders(site), f.listNodes(site)
	f.cutPartly(leader, pickElements(nodes, len(nodes)-1), leader)
}

func cutPair(f *fault) {
	pair := pickElements(f.machines, 2)
	f.cutPartly(pair[:1], pair[1:], pair)
}
