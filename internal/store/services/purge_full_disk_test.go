package services

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestPurgeNeedsNoFreeSpace(t *testing.T) {
	c := newPurgeCluster(t)
	holder := c.addReplica(siteA)
	dataPath := holder.getPath(volume.DataSuffix)
	holder.setHook(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpWrite && operation.Path != dataPath {
			return syscall.ENOSPC
		}
		return nil
	})
	err := holder.purgeShard(nil, purgedNeedles...)
	knownbug.ExpectFailure(t, "purge-fails-on-full-file-system", func(t require.TestingT) { require.NoError(t, err) })
}
