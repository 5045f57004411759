package main

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/protocol"
)

// The events in this file are the requests about deletes that the steady load does not send.

func (s *simulation) pickGatewayURL() string {
	return pickElement(s.listNodes(pickElement(bothSites))[:s.layout.nodesPerSite]).getURL()
}

func deleteBatch(f *fault) {
	live := f.listLiveUploads()
	f.client.DeleteBatch(f.pickGatewayURL(), pickElements(live, 1+rand.N(10)))
}

// takeDownObject counts as a delete whose outcome is unknown, which is repeated at the end.
func takeDownObject(f *fault) {
	live := f.listLiveUploads()
	for _, upload := range pickElements(live, 1) {
		f.client.Recorder.Record(history.Event{Kind: history.Delete, URL: upload.URL, ID: upload.ID, Start: time.Now(), End: time.Now()})
		outcomes, err := f.admin.TakeDownObjects(f.faultPhase, []string{upload.ID})
		if f.recordChange("takes down %v: error %v", outcomes, err); err == nil {
			f.checkTakedown(upload, outcomes[0].State == protocol.ObjectDeleted)
		}
	}
}

// checkTakedown requires P3 of a takedown that reached both sites, or the only one that runs, and that the former
// cannot be recovered.
func (f *fault) checkTakedown(upload history.Event, isInBothSites bool) {
	if isInBothSites {
		if outcomes, err := f.admin.RecoverObjects(f.faultPhase, []string{upload.ID}); err == nil && outcomes[0].State == protocol.ObjectRecovered {
			f.failf("%s was recovered after its takedown", upload.ID)
		}
	}
	isDark := func(site cluster.Site) bool {
		return !slices.ContainsFunc(f.machines, func(m *machine) bool { return m.site == site && m.process != nil })
	}
	darkSite := slices.IndexFunc(bothSites, isDark)
	mayBeServed := func() bool { return !isInBothSites && (darkSite < 0 || !isDark(bothSites[darkSite])) }
	go func() {
		if waitUntil(history.DeleteVisibilityLimit, 100*time.Millisecond, mayBeServed) {
			return
		}
		for _, m := range f.listMachines(func(m *machine) bool { return m.isNode() && m.process != nil }) {
			if read := f.client.GetObject(m.getURL(), upload); read.Reply.Status == http.StatusOK && !mayBeServed() {
				f.failf("served after its takedown: %s", read)
			}
		}
	}()
}

// recoverObject deletes an object, stores it again from the trash, and checks and deletes the new one.
func recoverObject(f *fault) {
	live := f.listLiveUploads()
	for _, upload := range pickElements(live, 1) {
		deletion := f.client.DeleteObject(f.pickGatewayURL(), upload)
		time.Sleep(rand.N(f.layout.getTrashRetention()))
		// An operator's compaction and a leader's wrong clock may erase the trash early.
		isProtected := !slices.Contains(f.kinds, "operation") && !slices.Contains(f.kinds, "clock-step")
		id, shards := f.findShards(upload.ID)
		if isProtected && time.Since(deletion.Start) < f.layout.getTrashRetention() && !f.lossyVolumes[id.Needle.Volume.String()] && !isRecoverable(shards, id.Needle.Sequence) {
			f.failf("%s has left the trash after %s: %v", upload.ID, time.Since(deletion.Start), shards)
		}
		f.copiedIDs[upload.ID] = true
		outcomes, err := f.admin.RecoverObjects(f.faultPhase, []string{upload.ID})
		if f.recordChange("recovers %v: error %v", outcomes, err); err != nil || outcomes[0].State != protocol.ObjectRecovered {
			return
		}
		upload.ID, upload.Reply.Location = outcomes[0].Detail, "/v1/objects/"+outcomes[0].Detail
		f.copiedIDs[upload.ID] = true
		upload.IdempotencyKey, upload.Path = "", ""
		f.client.Recorder.Record(upload)
		f.client.GetObject(f.pickGatewayURL(), upload)
		f.client.DeleteObject(f.pickGatewayURL(), upload)
	}
}

func (s *simulation) findShards(idText string) (objectid.ID, []shard) {
	id, err := objectid.Parse(idText)
	s.requireNoError(err)
	return id, s.listShards(id.Needle.Volume)
}

// checkErasureStatus compares each answer "erased" with the disks of the nodes that the status lists.
func checkErasureStatus(f *fault) {
	var ids []string
	for _, event := range f.getEvents() {
		if event.Kind == history.Delete && event.Reply.Status == http.StatusNoContent {
			ids = append(ids, event.ID)
		}
	}
	requestedAt := time.Now()
	outcomes, _ := f.admin.CheckPurge(f.faultPhase, pickElements(ids, 50)) // a failure claims nothing
	status, err := f.admin.GetStatus(f.faultPhase)
	duplicates := listTokenDuplicates(f.getEvents())
	for _, outcome := range outcomes {
		for _, upload := range append([]history.Event{{ID: outcome.ID}}, duplicates[outcome.ID]...) {
			id, shards := f.findShards(upload.ID)
			remaining := filterShards(shards, func(h shard) bool {
				return h.machine != nil && h.machine.process != nil && !h.disk.isClone && !needsRestart(h.machine, status.Sites[h.machine.site].Nodes) && slices.Contains(h.intactNeedles, id.Needle.Sequence)
			})
			if err != nil || outcome.State != protocol.ObjectErased || !f.changedAt.Before(requestedAt) || !upload.End.Before(requestedAt) {
				continue
			}
			if len(remaining) > 0 {
				f.failf(`%s is "erased", but %s is in %v`, outcome.ID, upload.ID, remaining)
			}
			for _, m := range f.listNodes(bothSites...) {
				if disks := m.listCachingDisks(id.Needle); len(disks) > 0 && !needsRestart(m, status.Sites[m.site].Nodes) {
					f.failf(`%s is "erased", but %s is in the flash cache of %v on %s`, outcome.ID, upload.ID, disks, m)
				}
			}
		}
	}
}
