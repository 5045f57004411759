package store

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const testNewVolumeBytes = 10 << 20

// fixedUsageFS reports the vfs.Usage that usages has for a path.
type fixedUsageFS struct {
	vfs.FS
	usages *sync.Map
}

func (f fixedUsageFS) GetUsage(path string) (vfs.Usage, error) {
	if usage, isFixed := f.usages.Load(path); isFixed {
		return usage.(vfs.Usage), nil
	}
	return f.FS.GetUsage(path)
}

// sealFixture has a hard disk and a flash disk.
type sealFixture struct {
	*fixture
	hard, flash *Disk
	usages      sync.Map
	lastVolume  cluster.VolumeID
}

func startSealFixture(t *testing.T) *sealFixture {
	f := &sealFixture{fixture: newFixture(t, "/disk", "/flash")}
	f.options.FS, f.options.FlashDiskPaths = fixedUsageFS{f.memory, &f.usages}, []string{"/flash"}
	f.startStore()
	f.waitUntilReady()
	f.hard, f.flash = f.disks[0], f.disks[1]
	return f
}

func (f *sealFixture) setSpace(disk *Disk, totalBytes, freeBytes int64) {
	f.usages.Store(disk.Path, vfs.Usage{TotalBytes: totalBytes, AvailableBytes: freeBytes})
	disk.refreshSpace()
}

type watchedReplica struct {
	*writeReplica
	isSealRequested atomic.Bool
}

func (f *sealFixture) openReplica(disk *Disk, newVolumeBytes int64, needleCount int) *watchedReplica {
	f.lastVolume++
	r := &watchedReplica{writeReplica: f.assignWriteReplica(f.lastVolume)}
	r.request.WriteReplica.Disk, r.request.NewVolumeBytes = disk.ID, newVolumeBytes
	var err error
	r.AppendSink, err = f.OpenAppend(f.t.Context(), r.request, func(durableCount cluster.Sequence, err error) {
		if r.isSealRequested.Store(errors.Is(err, protocol.ErrSealRequested)); err != nil && !r.isSealRequested.Load() {
			r.failure.Store(&err)
		}
		r.durableCount.Store(uint32(durableCount))
	})
	require.NoError(f.t, err)
	f.t.Cleanup(r.Close)
	r.sendRecords(needleCount - 1)
	require.False(f.t, r.appendRecord())
	return r
}

// appendRecord requires an append to succeed, and returns whether its confirmation requests the seal.
func (r *watchedReplica) appendRecord() (isSealRequested bool) {
	r.sendRecords(1)
	require.NoError(r.fixture.t, r.awaitOutcome())
	return r.isSealRequested.Load()
}

func TestNearlyFullDiskRequestsSealsAndStillAppends(t *testing.T) {
	f := startSealFixture(t)
	active, idle, ofOlderWriter := f.openReplica(f.hard, testNewVolumeBytes, 1), f.openReplica(f.hard, testNewVolumeBytes, 1), f.openReplica(f.hard, 0, 1)
	f.setSpace(f.hard, 20<<20, testNewVolumeBytes*3/4)
	require.False(t, active.appendRecord())
	f.setSpace(f.hard, 20<<20, testNewVolumeBytes/4)
	require.True(t, active.appendRecord())
	require.True(t, active.appendRecord())

	late := f.openReplica(f.hard, testNewVolumeBytes, 1)
	f.exchangeHeartbeat(protocol.HeartbeatResponse{})
	f.waitUntil("the idle replica requests its seal", idle.isSealRequested.Load)
	require.False(t, ofOlderWriter.appendRecord())
	require.False(t, late.appendRecord(), "it has yet to use half of the space that it found")
}

func TestFlashDiskDeductsItsRecentUploadsFromItsFreeSpace(t *testing.T) {
	f := startSealFixture(t)
	replica := f.openReplica(f.flash, 1<<20, 6) // 0.6 MB
	f.setSpace(f.flash, 4<<20, 900_000)
	require.False(t, replica.appendRecord())
	f.exchangeHeartbeat(protocol.HeartbeatResponse{})
	require.True(t, replica.appendRecord())
}

func TestReplicaOnHardDiskRequestsItsSealOnceFlashHasRoomAgain(t *testing.T) {
	f := startSealFixture(t)
	f.setSpace(f.flash, 100<<20, testNewVolumeBytes)
	fallback := f.openReplica(f.hard, testNewVolumeBytes, 1)
	f.exchangeHeartbeat(protocol.HeartbeatResponse{})
	require.False(t, fallback.appendRecord())

	f.setSpace(f.flash, 100<<20, 3*testNewVolumeBytes)
	deliberate := f.openReplica(f.hard, testNewVolumeBytes, 1)
	f.exchangeHeartbeat(protocol.HeartbeatResponse{})
	require.True(t, fallback.appendRecord())
	require.False(t, deliberate.appendRecord(), "the directory chose a hard disk although flash had room")
}

func TestOpenReplicasKeepToHalfOfAFlashDisk(t *testing.T) {
	f := startSealFixture(t)
	for _, disk := range f.disks {
		// Three needles take 0.3 MB.
		replicas := []*watchedReplica{f.openReplica(disk, 1, 3), f.openReplica(disk, 1, 12), f.openReplica(disk, 1, 6)}
		f.setSpace(disk, 3<<20, 3<<20)
		for range 2 {
			f.exchangeHeartbeat(protocol.HeartbeatResponse{})
		}
		for index, replica := range replicas {
			require.Equal(t, disk.IsFlash && index == 1, replica.appendRecord(), "replica %d on %s", index, disk.Path)
		}
	}
}
