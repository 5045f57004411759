package volume

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/vfs"
)

func TestJournalRestoresAcknowledgedAppendsAfterPowerLoss(t *testing.T) {
	records := buildRecords(slices.Repeat([]int{100, 9000, 30_000}, 20)...)
	openDisk := func(memory *vfs.Memory) *Disk {
		disk := NewDisk(memory, testDirectory, Options{CheckpointBytes: 300_000})
		_, err := OpenJournal(memory, "/journal", 256<<10, []*Disk{disk})
		require.NoError(t, err)
		return disk
	}
	memory := vfs.NewMemory()
	c := createOriginal(t, openDisk(memory), nil)
	for sequence, record := range records {
		require.NoError(t, appendRecords(c, record))
		for _, probability := range []float64{0, 0.5, 1} {
			survivor := memory.CloneAfterPowerLoss(uint64(sequence), probability)
			openDisk(survivor)
			requireRecords(t, mountCopy(t, survivor, originalInfo), records[:sequence+1])
		}
	}
}
