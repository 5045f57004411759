package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/space"
)

func TestUrgentDemotionCoversTwiceTheExcessAndBeginsEarlierOnASmallDisk(t *testing.T) {
	for account, expected := range map[space.Disk]FlashExcess{
		{FreeBytes: 200, NewVolumeBytes: 10}:  {Bytes: 50},
		{FreeBytes: 100, NewVolumeBytes: 10}:  {Bytes: 300, IsUrgent: true},
		{FreeBytes: 200, NewVolumeBytes: 100}: {Bytes: 100, IsUrgent: true},
		{FreeBytes: 300, NewVolumeBytes: 100}: {Bytes: -50},
	} {
		account.TotalBytes = 1000
		require.Equal(t, expected, ComputeFlashExcess(map[cluster.DiskID]space.Disk{1: account}, 0.25)[1], "%+v", account)
	}
}

func TestOneFullFlashDiskAmongEmptierOnesDemotesOnlyItsExcess(t *testing.T) {
	accounts := map[cluster.DiskID]space.Disk{1: {TotalBytes: 1000, FreeBytes: 100}, 2: {TotalBytes: 1000, FreeBytes: 300}}
	require.Equal(t, map[cluster.DiskID]FlashExcess{1: {Bytes: 150, IsUrgent: true}, 2: {Bytes: -50}}, ComputeFlashExcess(accounts, 0.25))
}
