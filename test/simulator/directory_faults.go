package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// damageDirectory calls damage only if both directories have recovered from the previous one.
func (f *fault) damageDirectory(damage func()) {
	if f.isDirectoryDamaged {
		return
	}
	f.isDirectoryDamaged = true
	f.directoryDamageCount++
	damage()
	repairedAt := time.Now()
	go func() {
		waitUntil(f.options.duration, time.Second, func() bool { return f.statusRequestedAt.After(repairedAt) && f.checkDirectories() == nil })
		f.isDirectoryDamaged = false
	}()
}

func (s *simulation) checkDirectories() error {
	for _, site := range s.status.Sites {
		isRecovering := slices.ContainsFunc(site.Directory.Members, func(member admin.Member) bool {
			return member.State != admin.MemberLeader && member.State != admin.MemberFollower
		})
		if site.Error != "" {
			return errors.New(site.Error)
		}
		if isRecovering || !site.Directory.Imported || !site.Link.Up {
			return fmt.Errorf("the directory of site %s is %+v", site.Name, site.Directory)
		}
	}
	return s.checkRanges()
}

func (m *machine) wipeMember() {
	m.database = newDatabase()
	m.disks[dataMount].setFiles(vfs.NewMemory())
}

func loseMember(f *fault) {
	f.damageDirectory(func() { f.changeStoppedMachines(f.pickMembers(pickElement([]int{1, 2})), (*machine).wipeMember) })
}

func rollBackMembers(f *fault) {
	f.damageDirectory(func() {
		members, snapshots := f.pickMembers(pickElement([]int{1, 2, 2})), map[*machine]*database{}
		for _, m := range members {
			snapshots[m] = m.database.cloneFiles(false)
		}
		// While two other members lag, entries commit on a majority that consists mostly of the ones to be rolled back.
		others := slices.DeleteFunc(pickElements(f.listMembers(members[0].site), membersPerSite), func(m *machine) bool { return snapshots[m] != nil })
		var releases []func()
		isLagging := drawChance(0.5)
		if isLagging {
			for _, m := range f.addTargets(others[:2]...) {
				releases = append(releases, m.keepStopped((*machine).killProcess))
			}
		}
		f.waitForRepair()
		for _, m := range members {
			releases = append(releases, m.keepStopped((*machine).cutPower))
			m.database = snapshots[m]
		}
		f.recordChange("rolls back %v", members)
		for _, release := range releases {
			release()
		}
		if isLagging {
			f.applyFault(f.addTargets(others[2:]...), stopMachine((*machine).killProcess))
		}
	})
}

// rebuildDirectory follows the runbook: it stops and wipes targets, which include all members of a site, and bootstraps those.
func (f *fault) rebuildDirectory(targets []*machine) {
	releases := map[*machine]func(){}
	for _, m := range targets {
		releases[m] = m.keepStopped((*machine).cutPower)
		f.declareRegisterLoss(m)
		for _, mounted := range m.disks {
			recordLosses := f.watchForLosses(mounted)
			mounted.setFiles(vfs.NewMemory())
			recordLosses()
		}
		if !m.isNode() {
			m.wipeMember()
		}
		m.recordDataDirectoryFault()
	}
	f.bootstrapMembers(f.listMembers(targets[0].site))
	f.applyFault(targets, func(m *machine) func() { return releases[m] })
}

func loseDirectory(f *fault) {
	f.damageDirectory(func() { f.rebuildDirectory(f.addTargets(f.listMembers(pickElement(bothSites))...)) })
}

// loseSite destroys every disk of a site, if the other one has each needle.
func loseSite(f *fault) {
	site := pickElement(bothSites)
	if f.checkRecoverableWithout(site) == nil {
		f.damageDirectory(func() { f.rebuildDirectory(f.addSiteTargets(site)) })
	}
}

func (s *simulation) checkRecoverableWithout(site cluster.Site) error {
	return s.checkNeedles(func(shards []shard, sequence cluster.Sequence) bool {
		return isRecoverable(filterShards(shards, func(h shard) bool { return h.machine == nil || h.machine.site != site }), sequence)
	})
}
