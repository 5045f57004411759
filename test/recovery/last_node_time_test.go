package recovery

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/mipic/haystore/test/harness"
)

func TestLastNodeOfAnIsolatedSiteGetsTheTimeAfterARestart(t *testing.T) {
	const clockSampleLifetime = 10 * time.Second
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	nodes := c.Sites[0].Nodes
	upload := c.UploadWithTTL(nodes[0].URL, 1000, 3600)
	c.SetLinkCut([2]bool{true, true})
	c.KillProcesses(nodes...)
	time.Sleep(clockSampleLifetime + time.Second) // the leader then has no median
	c.StartProcesses(nodes[0])
	harness.WaitUntil(t, "the expiring object is served", func() error {
		if read := c.Client.GetObject(nodes[0].URL, upload); read.Reply.Status != http.StatusOK {
			return errors.New(read.String())
		}
		return nil
	})
}
