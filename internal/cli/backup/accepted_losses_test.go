package backup

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func (p directoryPair) snapshotDisks() (snapshots [2]*vfs.MemFS) {
	for site := range snapshots {
		snapshots[site] = p.Members[site][0].Disk.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(0, 0))})
	}
	return snapshots
}

// rollBackAndAcceptLoss returns once a DELETE of the key "deleted" has succeeded. runUnnoticed precedes the nodes' heartbeats.
func (p directoryPair) rollBackAndAcceptLoss(snapshots [2]*vfs.MemFS, bucket names.Bucket, runUnnoticed func()) *names.Client {
	time.Sleep(3 * time.Second) // the witnesses cover the last write
	var witnesses [2]protocol.TableWitness
	for site := range witnesses {
		witnesses[site] = p.Members[site][0].Table.ExchangeWitness(protocol.TableWitness{})
	}
	for site := range cluster.Site(2) {
		p.StopSite(site)
		p.Members[site][0].Disk = snapshots[site]
	}
	for site := range cluster.Site(2) {
		p.StartSite(site)
	}
	runUnnoticed()
	client := tabletest.NewClients(p.Pair)[cluster.SiteA]
	waittest.WaitUntil(p.t, "the loss is noticed", func() bool {
		for site, witness := range witnesses { // repeated as by a node, because a new epoch forgets them
			p.Members[site][0].Table.ExchangeWitness(witness)
		}
		return p.Members[cluster.SiteA][0].Table.GetStatus().HasLostNames
	})
	waittest.WaitUntil(p.t, "the loss is accepted and the key is deleted", func() bool {
		for site := range cluster.Site(2) {
			if _, err := rpc.CallDirectory(p.t.Context(), p.NewDirectoryClients(site)[site], protocol.AcceptNameLoss, protocol.RangeKey{}); err != nil {
				return false
			}
		}
		return client.DeleteObject(p.t.Context(), bucket, "deleted", names.Condition{}) == nil
	})
	for site := range cluster.Site(2) { // no node is a witness of the directories
		_, err := callDirectory(p.t.Context(), protocol.ConfirmDisks, p.NewDirectoryClients(site)[site], protocol.Empty{})
		require.NoError(p.t, err)
	}
	return client
}

func TestRestoreDoesNotReplayTheWritesOfAnAcceptedLoss(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, _, client, bucket := startLoggingPair(t)
		ctx := t.Context()
		earlierFile := p.saveBackup()
		require.NoError(t, client.PutObject(ctx, bucket, names.Object{Name: "kept", ETag: "old"}, names.Condition{}))
		albums, err := client.CreateBucket(ctx, names.Bucket{Name: "albums"})
		require.NoError(t, err)
		snapshots := p.snapshotDisks()
		require.NoError(t, errors.Join(client.PutObject(ctx, bucket, names.Object{Name: "deleted"}, names.Condition{}),
			client.DeleteObject(ctx, bucket, "kept", names.Condition{}), client.DeleteBucket(ctx, albums)))
		abandonedFile := p.saveBackup()
		client = p.rollBackAndAcceptLoss(snapshots, bucket, func() { time.Sleep(3 * time.Second) })
		require.Equal(t, map[string]string{"kept": "old"}, listETags(t, client, bucket))
		laterFile := p.saveBackup()
		require.NoError(t, client.PutObject(ctx, albums, names.Object{Name: "created", ETag: "new"}, names.Condition{}))

		for _, file := range [][]byte{earlierFile, laterFile, earlierFile} { // each restore ends with a further acceptance
			client, totals := p.restoreAndAcceptLoss(RestoreOptions{File: bytes.NewReader(file)})
			require.Equal(t, map[string]string{"kept": "old"}, listETags(t, client, bucket))
			require.Equal(t, map[string]string{"created": "new"}, listETags(t, client, albums))
			require.Empty(t, totals.NameLogProblems)
		}
		p.replaceDirectories()
		require.ErrorContains(t, p.restoreBackup(bytes.NewReader(abandonedFile)), problemAcceptedLoss)
	})
}

func TestRestoreNeedsABackupFromAfterAnAcceptedLossThatLaterWritesHadHidden(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, _, client, bucket := startLoggingPair(t)
		earlierFile, snapshots := p.saveBackup(), p.snapshotDisks()
		require.NoError(t, client.PutObject(t.Context(), bucket, names.Object{Name: "deleted"}, names.Condition{}))
		p.rollBackAndAcceptLoss(snapshots, bucket, func() {
			for _, sendHeartbeat := range p.heartbeatSenders { // these gateways have seen no write
				sendHeartbeat()
			}
			client := tabletest.NewClients(p.Pair)[cluster.SiteA]
			waittest.WaitUntil(t, "the old disks take a write", func() bool {
				return client.PutObject(t.Context(), bucket, names.Object{Name: "unnoticed"}, names.Condition{}) == nil
			})
		})
		laterFile := p.saveBackup()

		p.replaceDirectories()
		require.ErrorContains(t, p.restoreBackup(bytes.NewReader(earlierFile)), problemAcceptedLoss)
		client, _ = p.restoreAndAcceptLoss(RestoreOptions{File: bytes.NewReader(laterFile)})
		require.Equal(t, map[string]string{"unnoticed": ""}, listETags(t, client, bucket))
	})
}

func TestRestoreReportsTheAcceptedLossOfAnIncompleteRestore(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, gateways, _, _ := startLoggingPair(t)
		file := p.saveBackup()
		gateways[cluster.SiteA].isDown.Store(true)
		p.replaceDirectories()
		_, err := Restore(t.Context(), RestoreOptions{
			Lost: p.newClient(cluster.SiteB, cluster.SiteB), Target: p.newClient(cluster.SiteB, cluster.SiteA),
			File: bytes.NewReader(file), SkippedStores: []string{"gateway-a"}, AcceptsIncomplete: true,
		})
		require.NoError(t, err)
		gateways[cluster.SiteA].isDown.Store(false)
		p.finishRestore()
		p.replaceDirectories()
		require.ErrorContains(t, p.restoreBackup(bytes.NewReader(file)), problemAcceptedLoss)
	})
}

func TestLossFilterKeepsTheWritesBetweenConcurrentAcceptances(t *testing.T) {
	var filter lossFilter
	for site, version := range []uint64{20, 30} {
		value, err := cbor.Marshal(protocol.LossAcceptance{Cause: protocol.LossByRollback, Site: cluster.Site(site), KeptVersion: 10})
		require.NoError(t, errors.Join(err, filter.addLoggedRows([]protocol.TableRow{{Key: []byte(protocol.LossAcceptanceKey), Version: version, Value: value}})))
	}
	require.True(t, filter.resolveLosses())
	require.Equal(t, []protocol.TableRow{{Version: 10}, {Version: 21}}, filter.omitAbandonedRows([]protocol.TableRow{{Version: 10}, {Version: 11}, {Version: 21}}))
	require.False(t, filter.isExact())
}

func TestRestoreOmitsTheWritesOfAnAcceptedLossThatOnlyTheBackupHas(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, gateways, client, bucket := startLoggingPair(t)
		ctx := t.Context()
		albums, err := client.CreateBucket(ctx, names.Bucket{Name: "albums"})
		require.NoError(t, err)
		snapshots := p.snapshotDisks()
		require.NoError(t, errors.Join(client.PutObject(ctx, bucket, names.Object{Name: "deleted"}, names.Condition{}), client.DeleteBucket(ctx, albums)))
		client = p.rollBackAndAcceptLoss(snapshots, bucket, func() { time.Sleep(3 * time.Second) })
		file := p.saveBackup()
		require.NoError(t, client.PutObject(ctx, albums, names.Object{Name: "created", ETag: "new"}, names.Condition{}))
		for _, gateway := range gateways {
			gateway.omitsAcceptances.Store(true)
		}

		client, totals := p.restoreAndAcceptLoss(RestoreOptions{File: bytes.NewReader(file)})
		require.Empty(t, totals.NameLogProblems)
		require.Empty(t, listETags(t, client, bucket))
		require.Equal(t, map[string]string{"created": "new"}, listETags(t, client, albums))
	})
}
