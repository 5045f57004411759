package main

import (
	"context"
	"regexp"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/protocol"
)

var (
	namedCopyPattern    = regexp.MustCompile(`its upload left the copy (\S+):`)
	departedDiskPattern = regexp.MustCompile(`confirm-destroyed (\S+) --only-site (\w)`)
)

// deleteNamedDuplicates deletes the copies that erasure-status names, but only for deleted objects whose upload had a
// concurrent repeat before the end of the last fault. The loser stays if a holder of its register restarts.
func (s *simulation) deleteNamedDuplicates() {
	events := s.getEvents()
	_, deleted := history.SplitUploads(events)
	var ids []string
	for _, upload := range deleted {
		isConcurrentRepeat := func(other history.Event) bool {
			return other.Kind == history.Repeat && other.ID == upload.ID && other.Start.Before(upload.End)
		}
		hasLaterFault := func(m *machine) bool { return m.faultEndedAt.After(upload.Start) }
		if slices.ContainsFunc(s.machines, hasLaterFault) && slices.ContainsFunc(events, isConcurrentRepeat) {
			ids = append(ids, upload.ID)
		}
	}
	slices.Sort(ids)
	for batch := range slices.Chunk(ids, 50) {
		outcomes, _ := s.admin.CheckErasure(context.Background(), batch) // repeated after a failure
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
