package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/sitetime"
)

func TestScanKeepsTheAgeOfADeleteFromAGap(t *testing.T) {
	const gap = 240 * time.Hour
	for _, isConfirmed := range []bool{false, true} {
		_, survivor := statetest.NewPair(t)
		wallTime := survivor.Now.Add(gap)
		survivor.MustApply(state.RecordTime{Count: sitetime.Count{UnixMilli: survivor.Now.UnixMilli()}, OpenGap: gap})
		survivor.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: 1}}))
		if isConfirmed {
			survivor.MustApply(state.RecordTime{Count: sitetime.Count{UnixMilli: wallTime.UnixMilli(), Certainty: sitetime.Exact}})
		}
		rebuilt := statetest.NewMachine(t, cluster.SiteA, 3)
		survivor.SendScan(rebuilt, 1<<20)
		deleteUnix, err := rebuilt.GetLatestDeleteUnix(1)
		require.NoError(t, err)
		require.Equal(t, wallTime.Unix(), deleteUnix, "confirmed: %t", isConfirmed)
	}
}
