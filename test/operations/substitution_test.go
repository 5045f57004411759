package operations

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/test/harness"
)

// Site b is paused, and confirms its fence when it resumes. Site a is then destroyed, and needs the attestation.
func TestRunbookSubstituteSite(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"directory.detector.repair_grace=2s"}})
	shell, url := c.GetShell(), c.Sites[cluster.SiteA].Nodes[0].URL
	replaced, replacedTable := c.ListSiteProcesses(cluster.SiteB), c.NewNameClient(cluster.SiteB)
	bucket := c.CreateBucket(replacedTable, "photos")
	standby := c.StartStandby(cluster.SiteB, 2)
	c.WaitForStandby(cluster.SiteB, standby)
	c.PopulateCluster(6) // the drill has left site b in place
	deleted, kept := c.UploadObject(url, 1000), c.UploadObject(url, 1000)
	registers := c.CreateRegisters(url, 8)
	signalReplaced := func(signal syscall.Signal) {
		for _, process := range replaced {
			require.NoError(t, c.SignalProcess(process.Name, signal))
		}
	}

	signalReplaced(syscall.SIGSTOP)
	c.Logf("substituting")
	c.SubstituteSite(cluster.SiteB, standby)
	for _, node := range c.ListNodes() {
		c.UploadObject(node.URL, 1000)
		c.Logf("%s accepts uploads", node.Name)
		harness.WaitUntil(t, "the refusal of a delete names the fence", func() error {
			deletion := c.Client.DeleteObject(node.URL, deleted)
			if require.False(t, deletion.IsAcknowledged()); !strings.Contains(deletion.Reply.Message, "fence") {
				return errors.New(deletion.String())
			}
			return nil
		})
	}
	// New keys, paths and tus uploads work in either site, and an earlier one takes no second object.
	c.CreateRegisters(url, 8).RequireUnchanged(standby.Nodes[0].URL)
	c.CreateRegisters(standby.Nodes[0].URL, 8).RequireUnchanged(url)
	registers.RequireUnchangedOrRefused(url)
	c.Logf("registers work")
	shell.WaitForStatus("the status names the remedy", func(status admin.Status) bool {
		return strings.Contains(fmt.Sprint(status.Sites[cluster.SiteA].Warnings), "admin confirm-unreachable b")
	})
	signalReplaced(syscall.SIGCONT)
	c.DeleteObject(url, deleted)
	harness.WaitUntil(t, "the fenced site refuses a read in spite of its leases", func() error {
		if read := c.Client.GetObject(replaced[0].URL, kept); read.Reply.Status != http.StatusServiceUnavailable || !strings.Contains(read.Reply.Message, "has been replaced") {
			return errors.New(read.String())
		}
		return nil
	})
	readiness, err := http.Get(replaced[0].URL + "/readyz")
	require.NoError(t, err)
	require.NoError(t, readiness.Body.Close())
	require.Equal(t, http.StatusServiceUnavailable, readiness.StatusCode)
	_, err = replacedTable.GetBucket(t.Context(), bucket.Name)
	require.Error(t, err)
	require.NotErrorIs(t, err, names.ErrBucketNotFound)
	require.False(t, c.TryUpload(replaced[0].URL, 1000).IsAcknowledged())
	c.KillProcesses(replaced...)
	c.WaitUntilRecovered()
	c.VerifyAllObjects()

	c.DestroyProcesses(c.ListSiteProcesses(cluster.SiteA)...)
	c.Logf("starting the second standby")
	c.SubstituteSite(cluster.SiteA, c.StartStandby(cluster.SiteA, 2))
	c.ConfirmUnreachable(cluster.SiteA)
	c.PopulateCluster(6)
	c.Logf("both substitutes accept uploads and deletes")
	c.WaitUntilReadStatus(c.Sites[cluster.SiteA].Nodes[0].URL, deleted, http.StatusNotFound)
	c.VerifyAllObjects()
}
