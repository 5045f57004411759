package services

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPurgeNeedsNoFreeSpace(t *testing.T) {
	c := newPurgeCluster(t)
	holder := c.addReplica(siteA)
	require.NoError(t, holder.getDisk().GrowPurgeReserve())
	usage, err := holder.memory.GetUsage(diskPath)
	require.NoError(t, err)
	holder.memory.SetCapacity(usage.TotalBytes - usage.AvailableBytes)
	for _, sequence := range purgedNeedles {
		require.NoError(t, holder.purgeShard(nil, sequence))
		_, err = holder.memory.GetSize(filepath.Join(diskPath, "purge-reserve"))
		require.NoError(t, err, "the next purge needs the reserve too")
	}
	c.requireErased(holder)
}
