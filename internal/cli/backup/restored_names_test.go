package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// restoreAndAcceptLoss follows the whole runbook, and returns a client of the restored table.
func (p directoryPair) restoreAndAcceptLoss(options RestoreOptions) (*names.Client, Totals) {
	p.replaceDirectories()
	options.Lost, options.Target = p.newClient(cluster.SiteB, cluster.SiteB), p.newClient(cluster.SiteB, cluster.SiteA)
	totals, err := Restore(p.t.Context(), options)
	require.NoError(p.t, err)
	return p.finishRestore(), totals
}

// finishRestore takes the steps of the runbook that follow the command.
func (p directoryPair) finishRestore() *names.Client {
	p.BootstrapSite(cluster.SiteB)
	for _, sendHeartbeat := range p.heartbeatSenders {
		sendHeartbeat()
	}
	client := tabletest.NewClients(p.Pair)[cluster.SiteA]
	waittest.WaitUntil(p.t, "the restored table serves", func() bool {
		for key, hasMore := []byte(nil), true; hasMore; hasMore = len(key) > 0 {
			bounds, err := tabletest.CallRange(p.Pair, cluster.SiteA, key, protocol.AcceptNameLoss, protocol.RangeKey{Key: key})
			if key = bounds.End; err != nil {
				return false
			}
		}
		_, err := client.ListObjects(p.t.Context(), names.Bucket{Name: "absent"}, names.ListQuery{Limit: 1})
		return err == nil
	})
	return client
}

func TestRestoreMakesBucketsPrivateUnlessTheOperatorKeepsThem(t *testing.T) {
	const corsOnly = `{"cors":[{}]}`
	saved := map[string]string{"acl": `{"public_acl":true}`, "policy": `{"policy":{"document":"{}","public_prefixes":[""]}}`, "objects": "{}", "private": corsOnly}
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p := startDirectoryPair(t)
		for name, settings := range saved {
			client := tabletest.NewClients(p.Pair)[cluster.SiteA]
			bucket, err := client.CreateBucket(t.Context(), names.Bucket{Name: name, Settings: []byte(settings)})
			require.NoError(t, err)
			acl := map[string]names.ACL{"objects": names.PublicACL, "private": names.PrivateACL}[name]
			require.NoError(t, client.PutObject(t.Context(), bucket, names.Object{Name: "key", Properties: names.Properties{ACL: acl}}, names.Condition{}))
		}
		file := p.saveBackup()
		restoreSettings := func(keepsPublicBuckets bool) (settings map[string]string, changedNames []string) {
			client, totals := p.restoreAndAcceptLoss(RestoreOptions{File: bytes.NewReader(file), KeepsPublicBuckets: keepsPublicBuckets})
			settings = map[string]string{}
			for name := range saved {
				bucket, err := client.GetBucket(t.Context(), name)
				require.NoError(t, err)
				settings[name] = string(bucket.Settings)
			}
			return settings, totals.FormerlyPublicBuckets
		}
		settings, changedNames := restoreSettings(false)
		require.Equal(t, map[string]string{"acl": "{}", "policy": "{}", "objects": `{"access_block":{"ignore_acls":true}}`, "private": corsOnly}, settings)
		require.Equal(t, []string{"acl", "objects", "policy"}, changedNames)
		settings, changedNames = restoreSettings(true)
		require.Equal(t, saved, settings)
		require.Empty(t, changedNames)
	})
}
