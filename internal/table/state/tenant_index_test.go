package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

func TestScanOfATenantReadsOnlyItsBuckets(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	batch, machine := database.NewIndexedBatch(), &Machine{}
	defer func() { require.NoError(t, batch.Close()) }()
	writeBucket := func(version cluster.Version, key, tenant string) {
		value, err := cbor.Marshal(protocol.BucketOwner{Tenant: tenant})
		require.NoError(t, err)
		entry, err := EncodeCommand(Command{Write: &Write{Rows: []protocol.TableRow{{Key: []byte(key), Value: value, IsDeleted: tenant == ""}}}}, version)
		require.NoError(t, err)
		_, err = machine.Apply(batch, 1, entry)
		require.NoError(t, err)
	}
	listKeys := func(prefix, start string) (keys []string) {
		rows, hasMore, err := View{batch}.ScanRows(protocol.TableScan{Prefix: []byte(prefix), Start: []byte(start), Limit: 10, Tenant: new("small")}, 1<<20)
		require.NoError(t, err)
		require.False(t, hasMore)
		for _, row := range rows {
			keys = append(keys, string(row.Key))
		}
		return keys
	}
	for key, tenant := range map[string]string{"b-deleted": "small", "b-kept": "small", "b-moved": "small", "b-other": "smaller"} {
		writeBucket(cluster.Version5, key, tenant)
	}
	require.Equal(t, []string{"b-deleted", "b-kept", "b-moved"}, listKeys("b", ""))

	writeBucket(cluster.Version6, "b-new", "small")
	writeBucket(cluster.Version6, "b-deleted", "")
	writeBucket(cluster.Version6, "b-moved", "smaller") // as by a merge, which omits the deletion in between
	for _, key := range []string{"b-moved", "b-other"} {
		require.NoError(t, batch.Set(makeKey(prefixRow, []byte(key)), []byte("a read of this value fails"), nil))
	}
	require.Equal(t, []string{"b-kept", "b-new"}, listKeys("b", ""))
	require.Equal(t, []string{"b-kept"}, listKeys("b-k", ""))
	require.Equal(t, []string{"b-new"}, listKeys("b", "b-kept\x00"))
}
