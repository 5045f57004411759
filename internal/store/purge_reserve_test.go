package store

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestPurgeReserveRegainsItsSizeOnAFullDisk(t *testing.T) {
	for _, restart := range []string{"no restart", "restart after the purge", "restart during the purge"} {
		t.Run(restart, func(t *testing.T) {
			f := newFixture(t, "/disk")
			f.memory.SetCapacity(8 << 20)
			f.options.Config.ReserveFraction = 0.25
			f.startStore()
			f.createWriteReplica(1, 1).closeAndAwaitReport()
			growReserve := func() (sizeBytes int64) {
				disk := f.ListDisks()[0]
				disk.refreshSpace()
				_ = disk.GrowPurgeReserve() // the size shows a lack of space
				sizeBytes, err := f.memory.GetSize("/disk/" + purgeReserveFileName)
				require.NoError(t, err)
				return sizeBytes
			}
			expectedBytes := growReserve()

			var memoryDuringPurge *vfs.Memory
			require.NoError(t, f.ListDisks()[0].runWithPurgeReserve(func() error { // another program takes half of the released blocks
				usage, err := f.memory.GetUsage("/disk")
				require.NoError(t, err)
				filler, err := f.memory.Open("/filler", vfs.Create)
				require.NoError(t, err)
				err = errors.Join(filler.Allocate(0, usage.AvailableBytes-expectedBytes/2), filler.Close())
				memoryDuringPurge = f.memory.CloneAfterPowerLoss(1, 1)
				return err
			}))
			switch restart {
			case "restart after the purge":
				f.restartOn(f.memory.CloneAfterPowerLoss(1, 1))
			case "restart during the purge":
				f.restartOn(memoryDuringPurge)
			}
			f.waitUntil("the shard is mounted", func() bool { return len(f.ListShards(1)) == 1 })
			require.Less(t, growReserve(), expectedBytes)

			f.memory.SetCapacity(8<<20 + expectedBytes) // still within the reserve of diskSpace
			require.Equal(t, expectedBytes, growReserve())
		})
	}
}

func TestPurgeReserveLeavesTheReserveOfADiskThatHasJustFilled(t *testing.T) {
	f := newFixture(t, "/disk")
	f.memory.SetCapacity(8 << 20)
	f.options.Config.ReserveFraction = 0.25
	f.startStore()
	f.createWriteReplica(1, 1).closeAndAwaitReport()
	disk := f.ListDisks()[0]
	disk.refreshSpace()
	usage, err := f.memory.GetUsage("/disk")
	require.NoError(t, err)
	filler, err := f.memory.Open("/filler", vfs.Create)
	require.NoError(t, err)
	require.NoError(t, errors.Join(filler.Allocate(0, usage.AvailableBytes-1<<20), filler.Close()))

	require.Error(t, disk.GrowPurgeReserve())
	_, err = f.memory.GetSize("/disk/" + purgeReserveFileName)
	require.ErrorIs(t, err, fs.ErrNotExist)
}
