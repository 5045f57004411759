package space

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

func TestEachPriorityLeavesHeadroomForTheHigherOnes(t *testing.T) {
	disk := Disk{StoredBytes: 9000, FreeBytes: 1000, ReserveBytes: 50, NewVolumeBytes: 10}
	require.EqualValues(t, 1050, disk.GetReplacementBytes())
	for priority, expected := range map[Priority]int64{Critical: 1000, Upload: 900, Reclaim: 890, Background: 500} {
		require.Equal(t, expected, disk.GetUsableBytes(priority), "priority %d", priority)
	}
}

func TestOtherDataOnTheFileSystemIsNoCapacity(t *testing.T) {
	account := Ledger{}.GetAccount(protocol.DiskReport{CapacityBytes: 1000, FreeBytes: 150}, 100)
	require.EqualValues(t, 250, account.GetCapacityBytes())
}

func TestJobIsCountedOnceFromItsStartUntilAfterItsEnd(t *testing.T) {
	const disk, shardBytes = 1, 300
	ledger, now := Ledger{}, time.Now()
	requireCountedOnce := func(freeBytes, buildBytes, storedBytes int64) {
		t.Helper()
		ledger.RemoveEndedGrants(disk, now)
		account := ledger.GetAccount(protocol.DiskReport{Disk: disk, FreeBytes: freeBytes, BuildBytes: buildBytes}, storedBytes)
		require.EqualValues(t, 700, account.GetUsableBytes(Critical))
		require.EqualValues(t, 1000, account.GetCapacityBytes())
	}
	ledger.AddGrant(disk, shardBytes)
	requireCountedOnce(1000, 0, 0)
	requireCountedOnce(700, shardBytes, 0)
	ledger.EndGrant(disk, shardBytes, now)
	requireCountedOnce(1000, 0, shardBytes) // a report from before the job
	requireCountedOnce(700, shardBytes, shardBytes)
	now = now.Add(maxReportDelay)
	requireCountedOnce(700, 0, shardBytes)
	require.Empty(t, ledger)
}
