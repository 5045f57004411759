package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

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
		require.Equal(t, expected, GetFlashExcess(account, 0.25), "%+v", account)
	}
}
