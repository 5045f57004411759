package main

import (
	"context"
	"regexp"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/protocol"
)

var (
	namedCopyPattern    = regexp.MustCompile(`(?:its upload left the copy|^object) ([^\s:]+)(?::| has the same size)`)
	departedDiskPattern = regexp.MustCompile(`confirm-destroyed (\S+) --only-site (\w)`)
)

// duplicateSettlementTime bounds how long after its response a gateway without faults settles a duplicate.
const duplicateSettlementTime = time.Second

// hasFaultDuringSettlement reports whether a machine of the gateway's site had a fault, or was within settlingTime of
// its end, between the start of request and the settlement of its object.
func (s *simulation) hasFaultDuringSettlement(request history.Event) bool {
	isInSite := func(target *machine) bool {
		return slices.ContainsFunc(slices.Concat(s.machines, s.inactiveMachines), func(m *machine) bool { return m.site == target.site && m.getURL() == request.URL })
	}
	return slices.ContainsFunc(s.endedFaults, func(f *fault) bool {
		return f.startedAt.Before(request.End.Add(duplicateSettlementTime)) && f.endedAt.Add(settlingTime).After(request.Start) &&
			slices.ContainsFunc(f.targets, isInSite)
	})
}

// deleteNamedDuplicates deletes the copies that erasure-status names, but only for deleted objects whose upload had a
// concurrent repeat during a fault. The loser stays if a holder of its register restarts before the settlement.
// It does the same for the first attempts that a fault may keep.
func (s *simulation) deleteNamedDuplicates() {
	events := s.getEvents()
	_, deleted := history.SplitUploads(events)
	var ids []string
	duplicates := listTokenDuplicates(events)
	for _, upload := range deleted {
		mayLeaveDuplicate := func(other history.Event) bool {
			return other.Kind == history.Repeat && other.ID == upload.ID && other.Start.Before(upload.End) &&
				(s.hasFaultDuringSettlement(upload) || s.hasFaultDuringSettlement(other))
		}
		if slices.ContainsFunc(events, mayLeaveDuplicate) || s.mayKeepFirstAttempt(upload, duplicates[upload.ID]) {
			ids = append(ids, upload.ID)
		}
	}
	slices.Sort(ids)
	for batch := range slices.Chunk(ids, 50) {
		outcomes, _ := s.admin.CheckPurge(context.Background(), batch) // repeated after a failure
		for _, outcome := range outcomes {
			if match := namedCopyPattern.FindStringSubmatch(outcome.Detail); match != nil {
				s.logf("operator deletes a duplicate: %s", s.client.DeleteObject(s.listNodes(bothSites...)[0].getURL(), history.Event{ID: match[1]}))
			} else if match := departedDiskPattern.FindStringSubmatch(outcome.Detail); match != nil { // this detail hides the other
				site := bothSites[slices.IndexFunc(bothSites, func(site cluster.Site) bool { return site.String() == match[2] })]
				s.logf("operator confirms the destruction of %s's disks: error %v", match[1], s.admin.ConfirmDestruction(context.Background(), site, match[1]))
			} else if outcome.State == protocol.ObjectPending {
				s.logf("erasure-status gives %+v", outcome)
			}
		}
	}
}
