package backup

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// Site b cannot distinguish these writes from those that site a has acknowledged on a pushed response just before its loss.
func TestRestoreWithoutASitesLogsReplaysTheWritesThatItMayHaveAcknowledged(t *testing.T) {
	for _, scenario := range []string{"lost logs", "complete logs", "lost logs after a rollback"} {
		t.Run(scenario, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				p, gateways, _, bucket := startLoggingPair(t)
				client, name := tabletest.NewClients(p.Pair)[cluster.SiteB], "key"
				for protocol.HashTableKey(tabletest.MakeObjectKey(bucket.Name, name)).GetHomeSite() != cluster.SiteB {
					name += "-"
				}
				require.NoError(t, client.PutObject(t.Context(), bucket, names.Object{Name: name, ETag: "old"}, names.Condition{}))
				file, snapshots := p.saveBackup(), p.snapshotDisks()
				p.StopSite(cluster.SiteA)
				require.Error(t, client.PutObject(t.Context(), bucket, names.Object{Name: name, ETag: "new"}, names.Condition{}))
				time.Sleep(5 * time.Second)
				if scenario == "lost logs after a rollback" {
					p.StopSite(cluster.SiteB)
					p.Members[cluster.SiteB][0].Disk = snapshots[cluster.SiteB]
					p.StartSite(cluster.SiteB)
					p.StartSite(cluster.SiteA)
					p.confirmDisks()
					waittest.WaitUntil(t, "writes succeed", func() bool { return putNames(t, client, bucket, "later") == nil })
				}
				p.replaceDirectories()
				options := RestoreOptions{
					Lost: p.newClient(cluster.SiteB, cluster.SiteB), Target: p.newClient(cluster.SiteB, cluster.SiteA), File: bytes.NewReader(file), AcceptsIncomplete: true,
				}
				if scenario != "complete logs" {
					gateways[cluster.SiteA].isDown.Store(true)
					options.SkippedStores = []string{"gateway-a"}
				}
				_, err := Restore(t.Context(), options)
				require.NoError(t, err)
				expectedETag := "old"
				if scenario == "lost logs" {
					expectedETag = "new"
				}
				require.Equal(t, expectedETag, listETags(t, p.finishRestore(), bucket)[name])
			})
		})
	}
}
