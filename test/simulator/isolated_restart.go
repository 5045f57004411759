package main

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/test/simulator/network"
)

const isolatedRestartKind = "isolated-restart"

// isolationTime exceeds the 60 s of P3, and the duration of a lease.
const isolationTime = 65 * time.Second

// restartIsolatedSite restarts a site behind a cut link, from its current disks or from old ones.
func restartIsolatedSite(f *fault) {
	f.runExclusively(func() {
		f.damageDirectory(func() {
			pickElement([]func(cluster.Site){f.restartOnOldDisks, f.restartOnCurrentDisks})(pickElement(bothSites))
		})
	})
}

func (f *fault) isolateSites() (heal func()) {
	f.recordChange("cuts the link")
	return f.network.AddCut(func(sender, receiver *network.Host) bool {
		return sender.Site != receiver.Site && sender.Site != network.NoSite && receiver.Site != network.NoSite
	})
}

// stopMachines returns a function that starts them again.
func stopMachines(machines []*machine) (start func()) {
	var releases []func()
	for _, m := range machines {
		releases = append(releases, m.keepStopped((*machine).cutPower))
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}

// restartOnOldDisks loses a delete that no process of site has seen. One of them may be paused instead of restarted.
func (f *fault) restartOnOldDisks(site cluster.Site) {
	live, members, nodes := f.listLiveUploads(), pickElements(f.listMembers(site), membersPerSite), f.listNodes(site)
	if len(live) == 0 {
		return
	}
	f.addSiteTargets(site)
	if members[0].name == f.status.Sites[site].Directory.Leader { // an election would outlast the probes of the stopped nodes
		slices.Reverse(members)
	}
	absent, resume := pickElements(slices.Concat(nodes, members[:1]), len(nodes)+1), func() {}
	if drawChance(0.5) {
		f.recordChange("pauses %s", absent[0])
		resume, absent = absent[0].pauseProcess(), absent[1:]
	}
	startAbsent := stopMachines(absent)
	var snapshots []*database
	for _, m := range members[1:] {
		snapshots = append(snapshots, m.database.cloneFiles(true))
	}
	deleted, remoteURL := pickElement(live), pickElement(f.listNodes(site.GetPeer())).getURL()
	waitUntil(time.Minute, time.Second, func() bool { return f.client.DeleteObject(remoteURL, deleted).IsAcknowledged() })
	time.Sleep(drawDuration(4*time.Second, 30*time.Second))

	defer f.isolateSites()()
	f.recordChange("rolls back %v", members[1:])
	startMembers := stopMachines(members[1:])
	for index, m := range members[1:] {
		m.database = snapshots[index]
	}
	startMembers()
	startAbsent()
	resume()
	time.Sleep(isolationTime)
	for _, m := range nodes {
		f.client.GetObject(m.getURL(), deleted) // recorded for the check of P3
	}
}

// maxVerificationTime covers the age of a witness's evidence, an election and the wait for marks.
const maxVerificationTime = 20 * time.Second

// restartOnCurrentDisks expects reads without an operator if one process stays a witness, and otherwise after a confirmation.
func (f *fault) restartOnCurrentDisks(site cluster.Site) {
	live, witnessCount := f.listLiveUploads(), pickElement([]int{0, 1})
	if len(live) == 0 {
		return
	}
	defer f.isolateSites()()
	targets := f.addSiteTargets(site)
	f.recordChange("restarts all but %v", targets[:witnessCount])
	start := stopMachines(targets[witnessCount:])
	downtime := drawDuration(time.Second, time.Minute)
	time.Sleep(downtime)
	start()
	time.Sleep(isolationTime)
	isServed := func() bool {
		status := f.client.GetObject(pickElement(f.listNodes(site)).getURL(), pickElement(live)).Reply.Status
		return status == http.StatusOK
	}
	if witnessCount == 0 {
		if isServed() {
			f.failf("site %s serves without a witness or a confirmation", site)
		}
		f.requireNameReads(site, false)
	}
	if witnessCount == 0 || downtime+maxVerificationTime > protocol.MaxWitnessAge {
		f.requireNoError(f.admin.ConfirmDisks(context.Background(), site))
	}
	if !waitUntil(probeTimeout, time.Second, isServed) {
		f.failf("site %s is unavailable for %s after an isolated restart with %d witnesses", site, probeTimeout, witnessCount)
	}
	f.requireNameReads(site, true)
}
