package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/test/simulator/network"
)

// Both kinds add the load of namesKind too.
const (
	// tableServersKind adds table servers, to which the table moves during the run.
	tableServersKind = "table-servers"
	splitsKind       = "splits"
	// maxSplitCount bounds the CPU time of a seed.
	maxSplitCount = 6
)

// startTableServers does nothing without tableServersKind. They are not in s.machines, so only that kind hits them.
func (s *simulation) startTableServers() {
	if !slices.Contains(s.kinds, tableServersKind) {
		return
	}
	count, delay := pickElement([]int{3, 5, 7, 10}), drawDuration(time.Millisecond, warmUpTime)
	for _, site := range bothSites {
		for index := range count {
			added := s.addMachine(site, 0, fmt.Sprintf("%s-table%d", site, index))
			added.database, added.isTableServer = newDatabase(), true
			s.machines, s.tableServers = s.machines[:len(s.machines)-1], append(s.tableServers, added)
			time.AfterFunc(delay, added.startProcess)
		}
	}
}

func (s *simulation) getTableConfig(m *machine) node.TableConfig {
	config := node.DefaultTableConfig()
	config.ProcessConfig, config.Machine, config.Table = s.getProcessConfig(m, cluster.DirectoryRole), m.name, s.getDirectoryConfig(m).Table
	return config
}

func (s *simulation) listTableServers(site cluster.Site) []*machine {
	return slices.DeleteFunc(slices.Clone(s.tableServers), func(m *machine) bool { return m.site != site || m.generation != s.listMembers(site)[0].generation })
}

// countImpairedHolders returns how many of a range's replicas in site may be impaired.
func (s *simulation) countImpairedHolders(site cluster.Site) int {
	return len(slices.DeleteFunc(slices.Concat(s.listMembers(site), s.listTableServers(site)), func(m *machine) bool { return !m.isImpaired() }))
}

// checkRanges fails until each range serves, and has all its replicas.
func (s *simulation) checkRanges() error {
	for _, site := range s.status.Sites {
		if table := site.Directory.Names; table != nil && table.RangeCount > 0 && (table.Problem != "" || table.DegradedCount+table.MovingCount > 0) {
			return fmt.Errorf("the name table of site %s is %+v", site.Name, *table)
		}
	}
	return nil
}

func hitTableServers(f *fault) {
	site := pickElement(bothSites)
	servers := f.listTableServers(site)
	if len(servers) == 0 {
		return
	}
	picked := pickElements(servers, min(drawTargetCount(), len(servers)))
	switch rand.N(8) {
	case 0, 1:
		f.applyFault(f.addTargets(picked...), pickElement([]machineFault{stopMachine((*machine).killProcess), stopMachine((*machine).cutPower), (*machine).pauseProcess}))
	case 2:
		outside := pickElement([][]*machine{f.listMembers(site), slices.Concat(f.machines, f.tableServers), slices.Concat(f.listMembers(site.GetPeer()), f.listTableServers(site.GetPeer()))})
		defer f.cutTraffic(func(first, second *network.Host) bool {
			return hasHost(picked, first) && !hasHost(picked, second) && hasHost(outside, second)
		})()
		f.waitForRepair()
	case 3, 4:
		f.drainTableServers(picked, f.waitForRepair)
	case 5:
		f.runExclusively(func() {
			f.damageDirectory(func() {
				defer stopMachines(f.addTargets(picked...))()
				for _, m := range picked {
					m.wipeMember()
				}
			})
		})
	default: // the old disks may be those of former members, which then form a group of their own
		f.rollBackRanges(site, func() { f.drainTableServers(picked, func() { time.Sleep(drawDuration(time.Second, 20*time.Second)) }) })
	}
}

func (f *fault) drainTableServers(servers []*machine, wait func()) {
	for _, m := range servers {
		f.recordChange("drains %s: error %v", m, f.admin.SetDraining(f.faultPhase, m.site, admin.Selection{Name: m.name}, true, false))
	}
	wait()
	for _, m := range servers {
		f.cancelDrain(m.site, m.name)
	}
}

// rollBackRanges gives the table servers of site, its directory or both the disks from before change.
func (f *fault) rollBackRanges(site cluster.Site, change func()) {
	f.runExclusively(func() {
		heal := func() {}
		f.damageDirectory(func() {
			members, servers, snapshots := f.listMembers(site), f.listTableServers(site), map[*machine]*database{}
			targets := slices.Concat(members, servers)
			if len(servers) > 0 {
				targets = pickElement([][]*machine{targets, members, servers, pickElements(servers, len(servers)/2+1)})
			}
			for _, m := range f.addTargets(targets...) {
				snapshots[m] = m.database.cloneFiles(false)
			}
			change()
			time.Sleep(drawDuration(50*time.Millisecond, 10*time.Second))
			if drawChance(0.4) {
				heal = f.isolateSites()
				time.Sleep(3 * protocol.HeartbeatInterval)
			}
			f.recordChange("rolls back %v", targets)
			defer stopMachines(targets)()
			for _, m := range targets {
				m.database = snapshots[m]
			}
		})
		time.Sleep(20 * time.Second)
		heal()
	})
}

func (f *fault) requestSplit(site cluster.Site, key string) {
	if f.splitCount++; f.splitCount <= maxSplitCount {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		f.recordChange("splits at %s in site %s: error %v", key, site, f.admin.SplitTableRange(ctx, site, key))
	}
}

// splitRange splits among the names in use. A cut or a crash may interrupt it, or a site return to its disks from before.
func splitRange(f *fault) {
	site := pickElement(bothSites)
	requestSplit := func() { f.requestSplit(site, f.names.Bucket.Name+"/"+f.names.PickActiveName()) }
	switch rand.N(6) {
	case 0, 1:
		f.rollBackRanges(pickElement(bothSites), requestSplit)
	case 2:
		go requestSplit()
		time.Sleep(drawDuration(time.Millisecond, 150*time.Millisecond))
		defer f.isolateSites()()
		time.Sleep(drawDuration(time.Second, 20*time.Second))
	case 3:
		go requestSplit()
		time.Sleep(drawDuration(time.Millisecond, 150*time.Millisecond))
		holders := slices.Concat(f.listMembers(site), f.listTableServers(site))
		defer stopMachines(f.addTargets(pickElements(holders, len(holders)/2)...))()
		time.Sleep(drawDuration(time.Second, 20*time.Second))
	default:
		requestSplit()
	}
}
