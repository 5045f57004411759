package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

func TestRecordCacheForgetsAVolumeWithItsLastShard(t *testing.T) {
	f := newFixture(t, "/disk")
	f.options.Config.CacheSize = minCacheSize
	f.startStore()
	written := f.createWriteReplica(1, 4).request.WriteReplica
	f.inspectAndRemove(metadata.ShardAddress{Volume: 1, Shard: written.Shard, Disk: written.Disk})
	f.commitReplica()
	require.ErrorIs(t, f.readNeedle(1, 1), errcode.ErrNotHeld)
}
