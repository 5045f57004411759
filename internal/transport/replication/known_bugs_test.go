package replication

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestKnownBugTwoHungDisksHoldAllAppendMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(64 << 20)
		reserveClip := func(disk cluster.DiskID) error {
			stream := reservation{budget: budget.getShare(disk)}
			return stream.waitForMemory(t.Context(), 2<<20)
		}
		for _, hungDisk := range []cluster.DiskID{healthyDisk + 1, healthyDisk + 2} {
			err := reserveClip(hungDisk)
			require.NoError(t, err)
			for err == nil {
				err = reserveClip(hungDisk)
			}
		}
		err := reserveClip(healthyDisk)
		knownbug.ExpectFailure(t, "hung-disk-holds-append-memory", func(t require.TestingT) { require.NoError(t, err) })
	})
}
