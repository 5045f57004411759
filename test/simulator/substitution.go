package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/test/simulator/network"
)

const substitutionKind = "substitute-site"

// maxSubstitutionTime is how long after the command, and the last interruption, each gateway must take uploads.
const maxSubstitutionTime = time.Minute

// substitution replaces the machines of one site by a standby.
type substitution struct {
	*fault
	site              cluster.Site
	replaced, standby []*machine
	// replacedVolumes have had a shard in replaced.
	replacedVolumes map[cluster.VolumeID]bool
	switchedAt      time.Time
}

// substituteSite follows the runbook while the old site is off, cut off, or cut off from the survivor's directory alone.
// The old site then returns.
func substituteSite(f *fault) {
	f.runExclusively(func() {
		f.damageDirectory(func() {
			s := &substitution{fault: f, site: pickElement(bothSites), replacedVolumes: map[cluster.VolumeID]bool{}}
			s.runSteps()
		})
	})
}

func (s *substitution) runSteps() {
	survivor := s.site.GetPeer()
	s.replaced = s.listMachines(func(m *machine) bool { return m.site == s.site })
	s.startStandby()
	s.requestSubstitution(true)
	s.addTargets(s.machines...)

	isOff, unreachable := drawChance(0.3), s.listMembers(survivor)
	if drawChance(0.4) {
		unreachable = append(unreachable, s.listNodes(survivor)...)
	}
	reconnect, powerOn := s.cutMachines(s.replaced, unreachable), func() {}
	if isOff {
		s.recordChange("switches %v off", s.replaced)
		powerOn = stopMachines(s.replaced)
	}
	time.Sleep(drawDuration(time.Second, 20*time.Second))
	rollBack := s.snapshotMembers(survivor)
	s.switchUnderLoad()

	if isOff {
		s.waitForCondition("the operator has attested", func() error { return s.admin.ConfirmUnreachable(context.Background(), s.site) })
	}
	s.probeReplacedSite(isOff)
	powerOn()
	if drawChance(0.3) {
		heal := s.cutMachines(s.standby, s.listMembers(survivor))
		rollBack()
		reconnect()
		s.probeReplacedSite(false)
		heal()
	} else {
		reconnect()
	}
	s.recordChange("lets the replaced site return")
	s.probeReplacedSite(true)
	s.requireOneSecondSite()
	stopMachines(s.replaced)
	s.redirectLoad()
}

func (s *substitution) startStandby() {
	count := len(s.machines)
	s.createSiteMachines(s.site, s.replaced[0].generation+1)
	s.machines, s.standby = s.machines[:count:count], s.machines[count:]
	s.inactiveMachines = append(s.inactiveMachines, s.standby...)
	s.issueCertificates(s.site, s.standby[0].generation)
	s.bootstrapMembers(s.listSiteMembers(s.standby[0]))
	for _, m := range s.standby {
		m.startProcess()
	}
}

func (s *substitution) requestSubstitution(isCheck bool) {
	request := protocol.SubstituteSiteRequest{Members: mapMachines(s.listSiteMembers(s.standby[0]), (*machine).getRPCAddress), IsCheck: isCheck}
	s.waitForCondition("substitute-site succeeds", func() error {
		_, err := s.admin.SubstituteSite(context.Background(), s.site, request)
		// switchUnderLoad cuts most stores from the directory. The operator knows that they return, and overrides no other refusal.
		request.IsForced = request.IsForced || !isCheck && err != nil && strings.Contains(err.Error(), "--force gives up: site "+s.site.GetPeer().String()+" cannot read all of")
		return err
	})
}

func (f *fault) cutMachines(first, second []*machine) (heal func()) {
	f.recordChange("cuts %v from %v", first, second)
	hasHost := func(machines []*machine, host *network.Host) bool {
		return slices.ContainsFunc(machines, func(m *machine) bool { return m.host == host })
	}
	return f.network.AddCut(func(sender, receiver *network.Host) bool {
		return hasHost(first, sender) && hasHost(second, receiver) || hasHost(second, sender) && hasHost(first, receiver)
	})
}

func (f *fault) snapshotMembers(site cluster.Site) (rollBack func()) {
	members, snapshots := f.listMembers(site), map[*machine]*database{}
	for _, m := range members {
		snapshots[m] = m.database.cloneFiles(true)
	}
	return func() {
		f.recordChange("rolls back %v", members)
		defer stopMachines(members)()
		for _, m := range members {
			m.wipeMember()
			m.database = snapshots[m]
		}
	}
}

// switchUnderLoad runs the command while all gateways of the three sites get uploads. Some nodes of the survivor learn of it late.
func (s *substitution) switchUnderLoad() {
	survivor, isStopped := s.site.GetPeer(), false
	defer func() { isStopped = true }()
	acknowledgedAt := map[*machine]time.Time{}
	for _, m := range slices.Concat(s.machines, s.standby) {
		go func() {
			for ; m.isNode() && !isStopped; time.Sleep(time.Second) {
				if upload := s.client.UploadObject(m.getURL(), history.Content{Seed: rand.Uint64(), Size: 100}); upload.IsAcknowledged() {
					acknowledgedAt[m] = upload.Start
				}
			}
		}()
	}
	time.Sleep(2 * time.Second)
	informNodes := s.cutMachines(pickElements(s.listNodes(survivor), s.layout.nodesPerSite-cluster.ReplicasPerSite), s.listMembers(survivor))
	s.requestSubstitution(false)
	s.switchedAt = time.Now()
	for _, m := range s.replaced {
		for _, name := range m.listStoreMounts() {
			for _, id := range m.disks[name].listVolumes() {
				s.replacedVolumes[id] = true
			}
		}
	}
	s.machines = append(s.listMachines(func(m *machine) bool { return m.site == survivor }), s.standby...)
	s.inactiveMachines = append(s.inactiveMachines[:len(s.inactiveMachines)-len(s.standby)], s.replaced...)
	s.connectAdmin()
	s.connectNameLoad(s.names, survivor)
	s.addTargets(s.standby...)
	time.AfterFunc(drawDuration(time.Second, 40*time.Second), informNodes)
	for range rand.N(3) {
		s.interruptStep()
	}
	resumedAt := time.Now()
	isRefusing := func(m *machine) bool { return m.isNode() && acknowledgedAt[m].Before(resumedAt) }
	if !waitUntil(maxSubstitutionTime, time.Second, func() bool { return len(s.listMachines(isRefusing)) == 0 }) {
		s.failf("%v accept no upload %s after the substitution", s.listMachines(isRefusing), maxSubstitutionTime)
	}
	s.logf("uploads have resumed after %s", time.Since(resumedAt))
	s.requireOneSecondSite()
}

// interruptStep fails the leader of either site, a node or the link for a while.
func (s *substitution) interruptStep() {
	time.Sleep(drawDuration(time.Millisecond, 5*time.Second))
	var repair func()
	switch site := pickElement(bothSites); rand.N(3) {
	case 0:
		status, _ := s.admin.GetStatus(context.Background()) // without one, nothing stops
		repair = stopMachines(s.addTargets(s.listMachines(func(m *machine) bool { return m.name == status.Sites[site].Directory.Leader })...))
	case 1:
		repair = stopMachines(s.addTargets(pickElement(s.listNodes(site))))
	default:
		repair = s.isolateSites()
	}
	time.Sleep(drawDuration(time.Second, 20*time.Second))
	repair()
}

// probeReplacedSite tries an upload and a delete, and then reads from the replaced site, for the checks of P1 and P3.
func (s *substitution) probeReplacedSite(isDeleteExpected bool) {
	url := pickElement(s.listNodes(s.site.GetPeer())).getURL()
	candidates := slices.DeleteFunc(slices.Clone(s.listLiveUploads()), func(upload history.Event) bool { return !s.isInReplacedSite(upload) })
	if len(candidates) == 0 {
		return
	}
	deleted := pickElement(candidates)
	var deletion history.Event
	isDeleted := waitUntil(time.Minute, 5*time.Second, func() bool {
		deletion = s.client.DeleteObject(url, deleted)
		return deletion.IsAcknowledged()
	})
	if isDeleteExpected && !isDeleted {
		s.failf("deletes do not resume after the substitution: %s", deletion)
	}
	if isDeleted {
		time.Sleep(isolationTime)
	}
	for _, m := range s.replaced {
		if !m.isNode() || m.process == nil {
			continue
		}
		s.client.GetObject(m.getURL(), deleted)
		if upload := s.client.UploadObject(m.getURL(), history.Content{Seed: rand.Uint64(), Size: 100}); upload.IsAcknowledged() {
			s.failf("P1: the replaced site counts beside its substitute: %s", upload)
		}
	}
}

func (s *substitution) isInReplacedSite(upload history.Event) bool {
	id, err := objectid.Parse(upload.ID)
	return err == nil && s.replacedVolumes[id.Needle.Volume]
}

// requireOneSecondSite fails if the replaced site has counted for an upload that began after the substitute had counted for one.
func (s *substitution) requireOneSecondSite() {
	var last, first history.Event
	for _, upload := range s.getEvents() {
		switch _, hasRegister := deriveRegisterKey(upload); {
		case upload.Kind != history.Upload || !upload.IsAcknowledged() || hasRegister: // a register may return an earlier attempt's ID
		case s.isInReplacedSite(upload):
			if upload.Start.After(last.Start) {
				last = upload
			}
		case upload.End.After(s.switchedAt) && (first.End.IsZero() || upload.End.Before(first.End)):
			first = upload
		}
	}
	if last.Start.After(first.End) {
		s.failf("P1: the replaced site counts for %s, after its substitute for %s", last, first)
	}
}

func (s *substitution) redirectLoad() {
	copy(s.load.Sites[s.site], s.listGatewayURLs()[s.site])
	s.connectNameLoad(s.names, s.site)
}
