package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
)

// runWithEachSource runs test on the gateways' logs, and on the delete history. Only the latter lets the command succeed.
func runWithEachSource(t *testing.T, test func(*testing.T, *recoveryFixture) error) {
	for _, version := range []cluster.Version{cluster.Version3, cluster.Version4} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			err := test(t, newRecoveryFixture(t, version))
			require.Equal(t, version == cluster.Version3, err != nil, "error: %v", err)
		})
	}
}

func TestRecoverySkipsEarlierDeletesWhoseTombstonesWereMerged(t *testing.T) {
	const deleteCount, earlierCount = 1000, 100
	for _, downGateway := range []string{"", "b-0"} {
		runWithEachSource(t, func(t *testing.T, f *recoveryFixture) error {
			// since is in the middle of each aligned interval of 1,024 s or more.
			since := time.Unix(time.Now().Add(-deleteCount*time.Minute).Unix()&^1023+512, 0)
			var expected []int
			for sequence := range deleteCount {
				entry := loggedDelete{sequence, cluster.SiteB, "app", since.Add(time.Duration(sequence-earlierCount) * time.Minute)}
				if sequence >= earlierCount {
					entry.site, entry.tokenName, expected = cluster.SiteA, "job", append(expected, sequence)
				}
				f.deleteObject(entry)
			}
			for sequence := range earlierCount {
				f.deleteObject(loggedDelete{sequence, cluster.SiteA, "job", time.Now().Add(-time.Second)})
			}
			f.downGateway = downGateway
			selected, progress, err := f.selectObjects(since)
			require.Subset(t, expected, selected)
			require.Equal(t, deleteCount, len(selected)+strings.Count(progress, "skipped"))
			if downGateway == "" || err == nil {
				require.Len(t, selected, len(expected))
			} else {
				require.Greater(t, len(selected), len(expected)/2)
			}
			return err
		})
	}
}

func TestRecoveryByTokenSkipsAnObjectThatAnotherTokenDeletedToo(t *testing.T) {
	runWithEachSource(t, func(t *testing.T, f *recoveryFixture) error {
		now := time.Now()
		f.deleteObject(loggedDelete{0, cluster.SiteB, "app", now.Add(-2 * time.Minute)})
		f.deleteObject(loggedDelete{1, cluster.SiteA, "app", now.Add(-2 * time.Minute)})
		for _, sequence := range []int{0, 1, 2, 2} {
			f.deleteObject(loggedDelete{sequence, cluster.SiteA, "job", now.Add(-time.Minute)})
		}
		selected, progress, err := f.selectObjects(now.Add(-time.Hour), "--deleted-by", "job")
		require.Equal(t, []int{2}, selected)
		require.Equal(t, 2, strings.Count(progress, "skipped"))
		return err
	})
}

func TestRecoveryByTokenSkipsAnObjectThatAnotherTokenDeletedAfterTheRange(t *testing.T) {
	runWithEachSource(t, func(t *testing.T, f *recoveryFixture) error {
		now := time.Now()
		for sequence := range 3 {
			f.deleteObject(loggedDelete{sequence, cluster.SiteA, "job", now.Add(-10 * time.Minute)})
		}
		f.deleteObject(loggedDelete{0, cluster.SiteA, "app", now.Add(-time.Minute)})
		for sequence, site := range []cluster.Site{cluster.SiteA, cluster.SiteA, cluster.SiteB} {
			f.deleteObject(loggedDelete{sequence, site, "job", now.Add(-time.Minute)})
		}
		selected, _, err := f.selectObjects(now.Add(-time.Hour), "--before", "5m", "--deleted-by", "job")
		require.Equal(t, []int{1, 2}, selected)
		return err
	})
}

func TestRecoverySelectsTheDeletesOfOneSiteBeyondTheTimeOfTheCommand(t *testing.T) {
	runWithEachSource(t, func(t *testing.T, f *recoveryFixture) error {
		now := time.Now()
		f.deleteObject(loggedDelete{0, cluster.SiteA, "job", now.Add(-time.Second)})
		f.deleteObject(loggedDelete{1, cluster.SiteB, "job", now.Add(-time.Second)})
		f.deleteObject(loggedDelete{2, cluster.SiteB, "job", now.Add(10 * time.Minute)})
		f.deleteObject(loggedDelete{1, cluster.SiteA, "app", now.Add(10 * time.Minute)})
		selected, _, err := f.selectObjects(now.Add(-time.Hour), "--deleted-by", "job", "--only-site", "b")
		require.Equal(t, []int{2}, selected)
		return err
	})
}

func TestConcurrentRepeatsHideNoLoggedDeleteOfAnotherToken(t *testing.T) {
	f, now := newRecoveryFixture(t, cluster.Version3), time.Now()
	f.deleteObject(loggedDelete{0, cluster.SiteA, "app", now.Add(-time.Minute)})
	for sequence := range 2 {
		f.deleteObject(loggedDelete{sequence, cluster.SiteA, "job", now.Add(-time.Minute)})
	}
	f.afterLogSearch = func() {
		f.logs[cluster.SiteA] = append(f.logs[cluster.SiteA], loggedDelete{0, cluster.SiteA, "job", now})
	}
	selected, _, _ := f.selectObjects(now.Add(-time.Hour), "--deleted-by", "job")
	require.Equal(t, []int{1}, selected)
}

func TestRecoverySkipsAnEarlierDeleteWhoseTombstoneHasTheTimeOfARestore(t *testing.T) {
	for downGateway, expected := range map[string][]int{"": {1, 2}, "b-0": {2}} {
		f, now := newRecoveryFixture(t, cluster.Version3), time.Now()
		restoredAt := now.Add(-30 * time.Minute)
		f.downGateway, f.rebuiltUnix = downGateway, [2]int64{restoredAt.Unix(), restoredAt.Unix() + 1}
		f.logs[cluster.SiteB] = []loggedDelete{{0, cluster.SiteB, "app", now.Add(-24 * time.Hour)}}
		f.deleteObject(loggedDelete{0, cluster.SiteA, "job", restoredAt})
		f.deleteObject(loggedDelete{1, cluster.SiteA, "job", restoredAt})
		f.deleteObject(loggedDelete{2, cluster.SiteA, "job", now.Add(-time.Minute)})
		selected, _, err := f.selectObjects(now.Add(-time.Hour))
		require.Error(t, err)
		require.Equal(t, expected, selected)
	}
}

func TestRecoveryAcrossAnUpgradeSelectsFromBothSourcesAndFails(t *testing.T) {
	f, now := newRecoveryFixture(t, cluster.Version3), time.Now()
	f.deleteObject(loggedDelete{0, cluster.SiteB, "job", now.Add(-time.Hour)})
	f.directories[cluster.SiteA].MustApply(state.RaiseClusterVersion{Version: cluster.Version4})
	f.sendOutbox(cluster.SiteA)
	f.deleteObject(loggedDelete{1, cluster.SiteA, "job", now.Add(-time.Minute)})
	f.logs[cluster.SiteA] = nil
	selected, _, err := f.selectObjects(now.Add(-2 * time.Hour))
	require.ErrorContains(t, err, "the delete history is incomplete before")
	require.Equal(t, []int{0, 1}, selected)
	selected, _, err = f.selectObjects(now.Add(-10 * time.Minute))
	require.NoError(t, err)
	require.Equal(t, []int{1}, selected)
}

func TestRepeatOfADeleteOfUncertainTimeFailsTheRecovery(t *testing.T) {
	f, now := newRecoveryFixture(t, cluster.Version4), time.Now()
	f.directories[cluster.SiteA].Now = now.Add(-3 * time.Hour) // the elapsed time after an outage
	f.commitDelete(loggedDelete{0, cluster.SiteA, "job", now.Add(-time.Minute)}, false)
	f.deleteObject(loggedDelete{0, cluster.SiteA, "job", now})
	_, _, err := f.selectObjects(now.Add(-time.Hour))
	require.ErrorContains(t, err, "widen the time range")
	selected, _, err := f.selectObjects(now.Add(-4 * time.Hour))
	require.NoError(t, err)
	require.Equal(t, []int{0}, selected)
}
