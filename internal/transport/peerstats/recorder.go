// Package peerstats collects a node's observations of stores for the detector.
package peerstats

import (
	"cmp"
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// maxReports bounds the size of a heartbeat.
const maxReports = 32

type peerKey struct {
	site cluster.Site
	node string
}

// Recorder counts calls between heartbeats. The zero value is ready to use.
type Recorder struct {
	// DisableHistory makes every peer Responsive, as nearly all are in a site of 1,500 nodes. It is for measurements.
	DisableHistory bool

	mutex   sync.Mutex
	reports map[peerKey]*protocol.PeerReport
	// observations has only the peers that were not Responsive.
	observations map[cluster.Endpoint]observation
}

// recordCall counts one call to a store. isSlow means that it failed, or lost to a hedge sent later.
func (r *Recorder) recordCall(site cluster.Site, node string, isSlow bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := peerKey{site, node}
	report := r.reports[key]
	if report == nil {
		if r.reports == nil {
			r.reports = map[peerKey]*protocol.PeerReport{}
		}
		report = &protocol.PeerReport{Site: site, Node: node}
		r.reports[key] = report
	}
	report.CallCount++
	if isSlow {
		report.SlowCount++
	}
}

// DrainReports returns and resets the counts. Of more than maxReports peers it keeps the slowest, then the busiest.
func (r *Recorder) DrainReports() []protocol.PeerReport {
	r.mutex.Lock()
	drained := r.reports
	r.reports = nil
	r.mutex.Unlock()

	reports := make([]protocol.PeerReport, 0, len(drained))
	for _, report := range drained {
		reports = append(reports, *report)
	}
	slices.SortFunc(reports, func(a, b protocol.PeerReport) int {
		return cmp.Or(cmp.Compare(b.SlowCount, a.SlowCount), cmp.Compare(b.CallCount, a.CallCount))
	})
	return reports[:min(len(reports), maxReports)]
}
