package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
)

const (
	// settlingTime is how long after a fault's last action the requests that the failure model permits must succeed.
	settlingTime = 20 * time.Second
	// probeTimeout is how long such a request is repeated.
	probeTimeout = 15 * time.Second
)

// isImpaired reports whether the machine is stopped, paused, or has a fault of its network or disks that affects reads.
func (m *machine) isImpaired() bool {
	isImpaired := m.process == nil || m.stopCount+m.partialCutCount > 0 || m.process.pauseCount > 0 || m.host.ExtraDelay > 0 || m.host.CorruptionRate > 0.001
	for _, mounted := range m.disks {
		isImpaired = isImpaired || mounted.hangCount+mounted.failureCount+len(mounted.badSectors) > 0 || mounted.extraDelay > 0 || mounted.isClone
	}
	return isImpaired || m.isNode() && needsRestart(m, m.simulation.status.Sites[m.site].Nodes)
}

func (m *machine) isWritable() bool {
	// A clash lasts until the clone's holder has registered without it.
	isWritable := !m.isImpaired() && !hasDiskEvidence(m, m.simulation.status.Sites[m.site].Nodes, "several disks have ID")
	for _, mounted := range m.disks {
		isWritable = isWritable && mounted.readOnlyCount+mounted.fullCount == 0
	}
	return isWritable
}

// isSettled reports whether the network and a majority of both directories have worked for settlingTime.
func (s *simulation) isSettled() bool {
	for _, site := range bothSites {
		if len(slices.DeleteFunc(s.listMembers(site), (*machine).isImpaired)) <= membersPerSite/2 {
			return false
		}
	}
	return s.statusRequestedAt.Sub(s.changedAt) > settlingTime && s.network.CountCuts() == s.partialCutCount && s.network.LinkDelay == linkDelay && !s.isDirectoryDamaged
}

// monitorAvailability checks that the faults in progress stop only the requests that they must.
func (s *simulation) monitorAvailability() {
	for ; ; time.Sleep(5 * time.Second) {
		gateways := s.listMachines(func(m *machine) bool { return m.isNode() && m.isWritable() })
		if s.activeCount > 0 && s.isSettled() && len(gateways) > 0 {
			s.probeRead(pickElement(gateways), s.isSettled)
			s.probeUpload(pickElement(gateways))
			s.probeNames()
		}
	}
}

// probeRead prefers an object of the focus.
func (s *simulation) probeRead(gateway *machine, isRequired func() bool) {
	live := s.listLiveUploads()
	live = pickElements(live, len(live))
	index := max(slices.IndexFunc(live, func(upload history.Event) bool { return strings.HasPrefix(upload.ID, s.focus.String()) }), 0)
	if len(live) == 0 {
		return
	}
	upload := live[index]
	s.requireSuccessWhile(isRequired, func() (history.Event, bool) {
		id, shards := s.findShards(upload.ID)
		reachable := filterShards(shards, func(h shard) bool { return h.machine != nil && !h.machine.isImpaired() })
		if id.IsManifest || !isRecoverable(reachable, id.Needle.Sequence) {
			return history.Event{}, true
		}
		read := s.client.GetObject(gateway.getURL(), upload)
		read.Reply.Message += fmt.Sprint(", although it can reach ", reachable)
		return read, read.Reply.Status != 0 && read.Reply.Status < 500
	})
}

func (s *simulation) probeUpload(gateway *machine) {
	s.requireSuccess(func() (history.Event, bool) {
		for _, site := range bothSites {
			// faultCount also covers a drain, and both sides of a clone.
			if len(slices.DeleteFunc(s.listNodes(site), func(m *machine) bool { return m.faultCount > 0 || !m.isWritable() })) < cluster.ReplicasPerSite {
				return history.Event{}, true
			}
		}
		upload := s.client.UploadObject(gateway.getURL(), history.Content{Seed: rand.Uint64(), Size: 1000})
		if !upload.IsAcknowledged() {
			return upload, false
		}
		// An upload to an open volume needs no directory, but its delete needs both leaders.
		deletion := s.client.DeleteObject(gateway.getURL(), upload)
		return deletion, deletion.IsAcknowledged()
	})
}

// requireSuccess repeats a request until it succeeds, or a fault does something.
func (s *simulation) requireSuccess(send func() (request history.Event, isAcceptable bool)) {
	s.requireSuccessWhile(s.isSettled, send)
}

func (s *simulation) requireSuccessWhile(isRequired func() bool, send func() (request history.Event, isAcceptable bool)) {
	var request history.Event
	if !waitUntil(probeTimeout, time.Second, func() (isAcceptable bool) {
		request, isAcceptable = send()
		return isAcceptable || !isRequired()
	}) {
		s.failf("unavailable for %s: %s", probeTimeout, request)
	}
}
