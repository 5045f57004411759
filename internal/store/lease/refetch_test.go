//go:build !race

package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/tombstonefile"
)

func TestFileThatLacksTombstonesHealsAfterAStart(t *testing.T) {
	checkedCount := 0
	for seed := range uint64(50) {
		p := newPersistentStore(t, seed)
		require.NoError(t, p.runDiskFaults(), "seed %d", seed)
		p.runFor(2*time.Minute, func() {})
		for index := range p.disks {
			disk := &p.disks[index]
			p.saveChanges(disk)
			frame := disk.tracker.prepareSnapshot()()
			for position, entry := range frame.Entries {
				frame.Entries[position] = tombstonefile.Entry{Volume: entry.Volume, State: entry.State}
			}
			require.NoError(t, disk.file.Rewrite(frame))
		}
		expected := p.sites[0].log
		p.acknowledged = [simulatedVolumeCount][]acknowledgedDelete{} // reads are stale until the refetch
		p.restartProcess()
		p.runFor(time.Minute, func() {})
		for _, key := range expected {
			if volume := p.machine.volumes[key.Volume]; volume != nil {
				require.True(t, volume.IsDeleted(key.Sequence), "seed %d, needle %v", seed, key)
				checkedCount++
			}
		}
	}
	require.Greater(t, checkedCount, 50)
}
