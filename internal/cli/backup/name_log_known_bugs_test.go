package backup

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestRestoreKeepsOrReportsTheWritesThatRemovedGatewaysLogged(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, gateways, client, bucket := startLoggingPair(t)
		file := p.saveBackup()
		addedNames := [2]string{"added-a", "added-b"}
		for site := range cluster.Site(2) {
			p.startLoggingGateway(site, addedNames[site])
			gateways[site].isDown.Store(true) // makes the added gateway log the write
		}
		time.Sleep(2 * time.Second) // the directories' samples of gateways expire
		require.NoError(t, client.PutObject(t.Context(), bucket, names.Object{Name: "created"}, names.Condition{}))
		for site := range cluster.Site(2) {
			gateways[site].isDown.Store(false)
			_, err := callDirectory(t.Context(), protocol.RemoveNode, p.NewDirectoryClients(site)[site], protocol.RemoveNodeRequest{Name: addedNames[site]})
			require.NoError(t, err)
		}

		client, totals := p.restoreAndAcceptLoss(RestoreOptions{File: bytes.NewReader(file), AcceptsIncomplete: true})
		_, isRestored := listETags(t, client, bucket)["created"]
		knownbug.ExpectFailure(t, "replay-misses-removed-gateways", func(t require.TestingT) {
			require.True(t, isRestored || len(totals.NameLogProblems) > 0, "the key is lost, and NameLogProblems is empty")
		})
	})
}

func TestRestoreDoesNotReplayTheWritesOfAnAcceptedLoss(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, _, client, bucket := startLoggingPair(t)
		file := p.saveBackup()
		var snapshots [2]*vfs.MemFS
		for site := range snapshots {
			snapshots[site] = p.Members[site][0].Disk.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(0, 0))})
		}
		require.NoError(t, client.PutObject(t.Context(), bucket, names.Object{Name: "deleted"}, names.Condition{}))
		time.Sleep(3 * time.Second) // the witnesses cover the write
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
		time.Sleep(3 * time.Second) // the delay of the nodes' first heartbeats
		for site, witness := range witnesses {
			p.Members[site][0].Table.ExchangeWitness(witness)
		}
		client = tabletest.NewClients(p.Pair)[cluster.SiteA]
		waittest.WaitUntil(t, "the loss is accepted and the key is deleted", func() bool {
			_, _ = rpc.CallDirectory(t.Context(), p.NewDirectoryClients(cluster.SiteA)[cluster.SiteA], protocol.AcceptNameLoss, protocol.Empty{}) // repeated
			return client.DeleteObject(t.Context(), bucket, "deleted", names.Condition{}) == nil
		})
		require.Empty(t, listETags(t, client, bucket))

		client, _ = p.restoreAndAcceptLoss(RestoreOptions{File: bytes.NewReader(file)})
		etagByName := listETags(t, client, bucket)
		knownbug.ExpectFailure(t, "replay-revives-abandoned-history", func(t require.TestingT) {
			require.NotContains(t, etagByName, "deleted")
		})
	})
}
