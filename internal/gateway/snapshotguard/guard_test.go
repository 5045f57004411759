package snapshotguard_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/snapshotguard/snapshotguardtest"
	"github.com/mipic/haystore/internal/sitetime"
)

var firstKey, secondKey = cluster.NeedleKey{Volume: 1, Sequence: 1}, cluster.NeedleKey{Volume: 1, Sequence: 2}

func TestHeartbeatDetectsTheLagThatItCorrects(t *testing.T) {
	machine := snapshotguardtest.NewMachine()
	machine.ResumeFromSnapshot(firstKey)
	machine.RecordHeartbeat(sitetime.Count{UnixMilli: 10_001, Certainty: sitetime.Exact}, func() {
		machine.UpdateSite(func(site *snapshotguardtest.Site) { site.Own = site.Other })
	})
	require.True(t, machine.IsKept(firstKey))

	machine.ResumeFromSnapshot(secondKey)
	require.NoError(t, machine.CheckWithLeader(t.Context()))
	require.True(t, machine.IsKept(secondKey))
}

func TestUncorrectedLagKeepsNoLaterNeedle(t *testing.T) {
	machine, stores := snapshotguardtest.NewMachine(), make([]cluster.Endpoint, 1)
	machine.ResumeFromSnapshot(firstKey)
	require.NoError(t, machine.CheckWithStores(t.Context(), stores))
	machine.UpdateSite(func(site *snapshotguardtest.Site) { site.Unsettled = []cluster.NeedleKey{secondKey} })
	require.NoError(t, machine.CheckWithStores(t.Context(), stores))
	require.True(t, machine.IsKept(firstKey))
	require.False(t, machine.IsKept(secondKey))
}

func TestOtherDifferencesOfTheCountsKeepNoNeedle(t *testing.T) {
	for name, update := range map[string]func(*snapshotguardtest.Site){
		"delayed reading":  func(site *snapshotguardtest.Site) { site.Other.UnixMilli = site.Own.UnixMilli + 2000 },
		"own count leads":  func(site *snapshotguardtest.Site) { site.Own, site.Other = site.Other, site.Own },
		"interrupted":      func(site *snapshotguardtest.Site) { site.Other.Certainty = sitetime.Interrupted },
		"other generation": func(site *snapshotguardtest.Site) { site.Own.Generation++ },
	} {
		machine := snapshotguardtest.NewMachine()
		machine.ResumeFromSnapshot(firstKey)
		machine.UpdateSite(update)
		require.NoError(t, machine.CheckWithLeader(t.Context()), name)
		require.False(t, machine.IsKept(firstKey), name)
	}
}

func TestPauseKeepsOnlyTheNeedlesThatWereUnsettledThen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine := snapshotguardtest.NewMachine()
		go machine.Run(t.Context())
		pauseProcess := func(duration time.Duration, unsettled cluster.NeedleKey) {
			time.Sleep(time.Minute)
			synctest.Wait()
			machine.UpdateSite(func(site *snapshotguardtest.Site) {
				site.Paused, site.Unsettled, site.Own.Certainty = site.Paused+duration, []cluster.NeedleKey{unsettled}, sitetime.Interrupted
			})
		}
		pauseProcess(2*time.Second, firstKey)
		require.False(t, machine.IsKept(firstKey))
		pauseProcess(4*time.Second, firstKey)
		require.True(t, machine.IsKept(firstKey))
		pauseProcess(0, secondKey)
		require.False(t, machine.IsKept(secondKey))
	})
}
