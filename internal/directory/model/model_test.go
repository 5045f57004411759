package model_test

import (
	"flag"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
)

var (
	faultCountFlag = flag.Int("faults", -1, "replace the default bounds by this number of faults")
	fixedOrderFlag = flag.Bool("fixed-order", false, "with -faults, explore only one order of the system's own steps")
)

const acknowledgedCount = 2

// newOpenWorld returns a volume whose writer has just crashed. Machines 0 and 1 of each site have its write replicas.
func newOpenWorld(siteAMachineCount int) *world {
	return newWorldWithReplicas(siteAMachineCount, [2]int{cluster.ReplicasPerSite, cluster.ReplicasPerSite})
}

// newWorldWithReplicas is newOpenWorld for two or three write replicas in each site.
func newWorldWithReplicas(siteAMachineCount int, replicaCounts [2]int) *world {
	w := &world{acknowledgedCount: acknowledgedCount, replicaCounts: replicaCounts}
	created := cluster.Volume{Salt: volumeSalt}
	for id, machineCount := range []int{siteAMachineCount, 4} {
		s := &w.sites[id]
		s.machineCount, s.shardCount = machineCount, replicaCounts[id]
		for index := range machineCount {
			s.machines[index].disk = cluster.DiskID(id*maxMachines + index + 1)
		}
		var replicas []cluster.WriteReplica
		for index := range replicaCounts[id] {
			m := &s.machines[index]
			m.addFile(file{id: cluster.ShardID(m.disk), isWriteReplica: true, isOpen: true})
			m.appendNeedles(acknowledgedCount)
			replicas = append(replicas, cluster.WriteReplica{Shard: m.files[0].id, Disk: m.disk, Process: writeReplicaProcess})
			s.shards[index] = state.Shard{ID: m.files[0].id, Disk: m.disk, WriteReplica: true, Open: true}
		}
		created.SetWriteReplicas(cluster.Site(id), replicas)
	}
	w.sites[0].syncRecord.Volume, w.sites[1].syncRecord.Volume = created, created
	return w
}

func (m *machine) appendNeedles(count cluster.Sequence) {
	m.syncedCount += count
	m.files[0].length, m.files[0].written = m.syncedCount, newPrefixMask(m.syncedCount)
}

// newHealedWorld returns a sealed volume with full redundancy. Site a has a stripe if it has seven machines.
func newHealedWorld(siteAMachineCount int, isExact bool, faultBudget int) *world {
	w := newOpenWorld(siteAMachineCount)
	for position := range 2 * cluster.ReplicasPerSite {
		if s := &w.sites[position/cluster.ReplicasPerSite]; !isExact {
			s.restartMachine(&s.machines[position%cluster.ReplicasPerSite])
		}
	}
	w.healInFixedOrder()
	w.faultBudget = faultBudget
	return w
}

// healInFixedOrder takes the system's first effective step until there is none.
func (w *world) healInFixedOrder() {
	for before := (world{}); before != *w; {
		before = *w
		for _, next := range before.listSystemSteps(currentRules) {
			if next.apply(w); before != *w {
				break
			}
		}
	}
}

// outcome is what has happened to a write replica by the time of the writer's crash.
type outcome struct {
	name  string
	apply func(*site, *machine)
}

var outcomes = []outcome{
	{"running", func(*site, *machine) {}},
	{"running with a tail", func(_ *site, m *machine) { m.appendNeedles(1) }},
	{"restarted", (*site).restartMachine},
	{"stopped", func(_ *site, m *machine) { m.isStopped = true }},
	{"lost", (*site).replaceDisk},
	{"rolled back", func(s *site, m *machine) { s.replaceFiles(m, getOldImage(m)) }},
	{"bit flip", func(s *site, m *machine) {
		m.files[0].corrupt = 1
		s.restartMachine(m)
	}},
	{"torn tail", func(s *site, m *machine) {
		m.appendNeedles(2)
		m.files[0].corrupt = 1 << acknowledgedCount
		s.restartMachine(m)
	}},
}

// listCrashedWorlds returns every combination of outcomes, without regard to their order within a site.
func listCrashedWorlds(faultBudget int) map[string]*world {
	var pairs [][cluster.ReplicasPerSite]outcome
	for index, first := range outcomes {
		for _, second := range outcomes[index:] {
			pairs = append(pairs, [...]outcome{first, second})
		}
	}
	worlds := map[string]*world{}
	for _, pairA := range pairs {
		for _, pairB := range pairs {
			w := newOpenWorld(4)
			for id, pair := range [...][cluster.ReplicasPerSite]outcome{pairA, pairB} {
				for index, chosen := range pair {
					chosen.apply(&w.sites[id], &w.sites[id].machines[index])
				}
			}
			w.faultBudget = faultBudget
			worlds[fmt.Sprintf("%s, %s; %s, %s", pairA[0].name, pairA[1].name, pairB[0].name, pairB[1].name)] = w
		}
	}
	return worlds
}

// bound limits one search.
type bound struct {
	faultCount    int
	hasFixedOrder bool
}

func searchWithinBounds(t *testing.T, listWorlds func(faultBudget int) map[string]*world, bounds ...bound) {
	t.Parallel()
	if *faultCountFlag >= 0 {
		bounds = []bound{{*faultCountFlag, *fixedOrderFlag}}
	}
	for _, limit := range bounds {
		requireNoViolation(t, listWorlds(limit.faultCount), limit)
	}
}

// listHealedWorlds applies the first fault itself, so that the searches can run in parallel.
func listHealedWorlds(siteAMachineCount, faultBudget int) map[string]*world {
	worlds := map[string]*world{}
	for _, isExact := range []bool{true, false} {
		healed := newHealedWorld(siteAMachineCount, isExact, faultBudget-1)
		for index, fault := range healed.listFaults() {
			next := *healed
			fault.apply(&next)
			worlds[fmt.Sprintf("exact %t, fault %d: %s", isExact, index, fault)] = &next
		}
	}
	return worlds
}

func requireNoViolation(t *testing.T, worlds map[string]*world, limit bound) {
	var totalCount atomic.Int64
	searches, ctx := errgroup.WithContext(t.Context())
	searches.SetLimit(runtime.GOMAXPROCS(0))
	for name, start := range worlds {
		searches.Go(func() error {
			if ctx.Err() != nil {
				return nil
			}
			start.hasFixedOrder = limit.hasFixedOrder
			stateCount, err := exploreWorld(start, currentRules)
			if totalCount.Add(int64(stateCount)); err != nil {
				return fmt.Errorf("start %q: %w", name, err)
			}
			return nil
		})
	}
	require.NoError(t, searches.Wait())
	t.Logf("%+v: %d states from %d starts", limit, totalCount.Load(), len(worlds))
}

func TestEveryOutcomeOfACrashHealsSafely(t *testing.T) {
	searchWithinBounds(t, listCrashedWorlds, bound{0, true})
}

func TestReplicatedVolumeSurvivesEverySequenceOfFaults(t *testing.T) {
	searchWithinBounds(t, func(faultBudget int) map[string]*world { return listHealedWorlds(4, faultBudget) }, bound{1, false}, bound{2, true})
}

func TestStripedVolumeSurvivesEverySequenceOfFaults(t *testing.T) {
	searchWithinBounds(t, func(faultBudget int) map[string]*world { return listHealedWorlds(maxMachines, faultBudget) }, bound{1, false}, bound{2, true})
}

func TestPartialStripeSurvivesEverySequenceOfFaults(t *testing.T) {
	searchWithinBounds(t, func(faultBudget int) map[string]*world {
		w := newHealedWorld(maxMachines, true, faultBudget)
		lost := &w.sites[0].machines[1]
		lost.isStopped, lost.isLost, w.deleted, w.prefersPartialStripes = true, true, 1, true
		return map[string]*world{"lost data fragment and garbage": w}
	}, bound{1, true})
}
