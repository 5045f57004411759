package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/directory/space"
)

func TestJobWaitsForABusyDiskRatherThanTakeTheSpaceOfUploads(t *testing.T) {
	disks := newDisks(2)
	disks[0].Space = space.Disk{StoredBytes: 970, FreeBytes: 30}
	request := Request{Count: 1, SizeBytes: 10, Priority: space.Critical, IsBusy: func(disk *Disk) bool { return disk.ID == 1 }}
	require.Empty(t, ChooseDisks(disks, request, newRandom()))
	disks[1].Space = disks[0].Space
	require.Len(t, ChooseDisks(disks, request, newRandom()), 1)
}
