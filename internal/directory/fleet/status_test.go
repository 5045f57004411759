package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

func TestDiskWithoutItsMountIsListedOnce(t *testing.T) {
	for knownPath, expectedCount := range map[string]int{"": 2, "/second": 2, "/third": 3} {
		disks := addRefusedDisks([]protocol.DiskStatus{{Disk: 1, Path: "/first"}, {Disk: 2, Path: knownPath, Missing: true}}, []protocol.RefusedDisk{{Path: "/second"}})
		require.Len(t, disks, expectedCount)
		require.Equal(t, "/second", disks[expectedCount-1].Path)
		require.Equal(t, cluster.Down, disks[expectedCount-1].Health)
	}
}
