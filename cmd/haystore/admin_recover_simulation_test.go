package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
)

var recoverSeedCount = flag.Int("recover-seeds", 20, "seeds for each set of faults in TestSimulatedRecoveryIsRightOrFails")

const (
	simulatedStepCount   = 150
	simulatedObjectCount = 80
	simulatedStep        = 2 * time.Minute
	simulatedClockError  = 3 * time.Hour
)

// simulatedDelete has the true time of a delete that some directory has committed.
type simulatedDelete struct {
	loggedDelete
	isAcknowledged bool
}

// recoverySimulation applies random deletes and faults, and remembers what has really happened.
type recoverySimulation struct {
	*recoveryFixture
	random  *rand.Rand
	now     time.Time
	deletes []simulatedDelete
	// clockErrors has those of each site's wall clocks. The commands' time is behind now by commandLag.
	clockErrors [2]time.Duration
	commandLag  time.Duration
	backup      []metadata.SyncBatch
	lastKeySeed byte
}

func (s *recoverySimulation) advanceTime() {
	s.now = s.now.Add(simulatedStep)
	s.directories[0].Now, s.directories[1].Now = s.now.Add(-s.commandLag), s.now.Add(-s.commandLag)
}

func (s *recoverySimulation) deleteRandomObject(site cluster.Site) {
	entry := loggedDelete{s.random.IntN(simulatedObjectCount), site, []string{"job", "job", "app"}[s.random.IntN(3)], s.now}
	isAcknowledged := s.random.IntN(10) > 0
	s.deletes, entry.time = append(s.deletes, simulatedDelete{entry, isAcknowledged}), s.now.Add(s.clockErrors[site])
	if s.commitDelete(entry, false); isAcknowledged {
		s.sendOutbox(site)
	}
	s.logs[site], s.checkpoints[site] = append(s.logs[site], entry), append(s.checkpoints[site], entry.time)
}

func (s *recoverySimulation) rollBackGateway(site cluster.Site) {
	s.logs[site] = s.logs[site][:max(len(s.logs[site])-s.random.IntN(8), 0)]
	s.checkpoints[site.GetPeer()] = s.checkpoints[site.GetPeer()][:max(len(s.checkpoints[site.GetPeer()])-s.random.IntN(30), 0)]
}

func (s *recoverySimulation) stepClocks(site cluster.Site) {
	if s.commandLag == 0 { // slow clocks after an outage equal right clocks without one
		s.clockErrors[site] = time.Duration(s.random.IntN(3)-1) * simulatedClockError
	}
}

// toggleTimeGap is an outage of both sites, or the confirmation of the time after one.
func (s *recoverySimulation) toggleTimeGap(cluster.Site) {
	if s.commandLag == 0 && s.clockErrors == [2]time.Duration{} {
		s.commandLag, s.now = 10*simulatedStep, s.now.Add(10*simulatedStep)
	} else {
		s.commandLag = 0
	}
}

func (s *recoverySimulation) upgradeSite(site cluster.Site) {
	s.directories[site].Now = s.now // version 3 dates its commands by the wall clocks
	s.directories[site].MustApply(state.RaiseClusterVersion{Version: cluster.Version4})
}

func (s *recoverySimulation) trimHistory(site cluster.Site) {
	s.directories[site].MustApply(state.TrimHistory{MaxBytes: 5000, MaxDroppedBytes: 1000})
}

func (s *recoverySimulation) bootstrapDirectory(site cluster.Site) {
	s.lastKeySeed++
	s.rebuiltUnix[site] = s.now.Unix()
	s.directories[site] = statetest.NewMachineAt(s.t, site, s.lastKeySeed, cluster.OldestWritableVersion)
	s.directories[site].Now = s.now.Add(-s.commandLag)
}

func (s *recoverySimulation) rebuildDirectory(site cluster.Site) {
	s.bootstrapDirectory(site)
	s.sendScan(site.GetPeer())
}

// restoreOrBackUp takes a backup, or loses both directories and restores the last one. The stores supply the later tombstones.
func (s *recoverySimulation) restoreOrBackUp(site cluster.Site) {
	if s.backup == nil {
		s.backup = s.readScan(site)
		return
	}
	meta, batches := s.directories[site].MustGetMeta(), s.backup
	for _, batch := range s.readScan(site) {
		batches = append(batches, metadata.SyncBatch{SyncRecords: metadata.SyncRecords{Tombstones: batch.SyncRecords.Tombstones}})
	}
	s.bootstrapDirectory(site)
	key := cluster.Key{Site: site.GetPeer(), Secret: [32]byte{0, s.lastKeySeed}}
	for index, batch := range batches {
		target := s.directories[site].MustGetMeta()
		batch.Sender, batch.ClusterVersion = metadata.PeerIdentity{Incarnation: key.GetIncarnation(), Keys: append(slices.Clone(meta.Keys), key)}, meta.ClusterVersion
		batch.Page = &metadata.ScanPage{Receiver: target.Incarnation, Start: target.Imported, End: metadata.ScanPosition{NextVolume: cluster.VolumeID(index + 1), Complete: index == len(batches)-1}}
		importBatch(s.directories[site], batch, s.now)
	}
	s.backup = nil
	s.rebuildDirectory(site.GetPeer())
}

// checkSelection returns whether the command has succeeded. It must then agree with the acknowledged deletes.
func (s *recoverySimulation) checkSelection(since, before time.Time, tokenName string) bool {
	selected, _, err := s.selectObjects(since, "--before", before.Format(time.RFC3339), "--deleted-by", tokenName)
	if err != nil {
		return false
	}
	for sequence := range simulatedObjectCount {
		hasDelete := func(isSelected func(simulatedDelete) bool, needsAcknowledgement bool) bool {
			return slices.ContainsFunc(s.deletes, func(d simulatedDelete) bool {
				return d.sequence == sequence && isSelected(d) && (d.isAcknowledged || !needsAcknowledgement)
			})
		}
		isConflict := func(d simulatedDelete) bool {
			return d.time.Before(since) || tokenName != "" && d.tokenName != tokenName
		}
		isMatch := func(d simulatedDelete) bool { return !isConflict(d) && d.time.Before(before) }
		if slices.Contains(selected, sequence) {
			require.True(s.t, hasDelete(isMatch, false) && !hasDelete(isConflict, true), "wrong answer: object %d is selected", sequence)
		} else {
			require.False(s.t, hasDelete(isMatch, true) && !hasDelete(isConflict, false), "wrong answer: object %d is omitted", sequence)
		}
	}
	return true
}

func TestSimulatedRecoveryIsRightOrFails(t *testing.T) {
	type fault = func(*recoverySimulation, cluster.Site)
	type simulation = *recoverySimulation
	for _, scenario := range []struct {
		name    string
		version cluster.Version
		faults  []fault
		mayFail bool
	}{
		{"none", cluster.Version4, nil, false},
		{"gateway rollbacks", cluster.Version4, []fault{simulation.rollBackGateway}, false},
		{"rebuilds", cluster.Version4, []fault{simulation.rebuildDirectory}, false},
		{"clocks", cluster.Version4, []fault{simulation.stepClocks}, true},
		{"outages", cluster.Version4, []fault{simulation.toggleTimeGap}, true},
		{"trims", cluster.Version4, []fault{simulation.trimHistory, simulation.rebuildDirectory}, true},
		{"restores", cluster.Version4, []fault{simulation.restoreOrBackUp, simulation.rollBackGateway}, true},
		{"upgrade", cluster.Version3, []fault{simulation.upgradeSite, simulation.rollBackGateway, simulation.rebuildDirectory, simulation.restoreOrBackUp}, true},
		{"all", cluster.Version4, []fault{
			simulation.rollBackGateway, simulation.rebuildDirectory, simulation.stepClocks, simulation.toggleTimeGap, simulation.trimHistory, simulation.restoreOrBackUp,
		}, true},
	} {
		const searchCount = 10
		successCount := 0
		for seed := range *recoverSeedCount {
			t.Run(fmt.Sprint(scenario.name, "/", seed), func(t *testing.T) {
				start := time.Unix(1_700_000_000+1000*int64(seed), 0)
				if *recoverBinary != "" { // a build of version 3 relies on its own clock
					start = time.Now().Add(-(simulatedStepCount + 20) * simulatedStep).Truncate(time.Second)
				}
				s := &recoverySimulation{recoveryFixture: newRecoveryFixture(t, scenario.version), random: rand.New(rand.NewPCG(uint64(seed), 0)), now: start, lastKeySeed: 2}
				for s.now.Sub(start) < simulatedStepCount*simulatedStep {
					s.advanceTime()
					if site := cluster.Site(s.random.IntN(2)); len(scenario.faults) > 0 && s.random.IntN(25) == 0 {
						scenario.faults[s.random.IntN(len(scenario.faults))](s, site)
					} else {
						s.deleteRandomObject(site)
					}
				}
				failureCount := 0
				for range searchCount {
					since := start.Add(time.Duration(s.random.IntN(simulatedStepCount)) * simulatedStep)
					if s.checkSelection(since, since.Add(time.Duration(1+s.random.IntN(simulatedStepCount))*simulatedStep), []string{"", "job"}[s.random.IntN(2)]) {
						successCount++
					} else {
						failureCount++
					}
				}
				require.True(t, scenario.mayFail || failureCount == 0, "%d commands have failed", failureCount)
			})
		}
		t.Logf("%s: %d of %d commands have succeeded", scenario.name, successCount, searchCount**recoverSeedCount)
	}
}
