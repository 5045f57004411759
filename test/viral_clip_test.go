package test

import (
	"errors"
	"regexp"
	"testing"

	"github.com/mipic/haystore/test/harness"
)

// The placement of a clip decides whether a gateway without it has a distributor, so the test uploads clips until one does.
func TestHotClipIsReadFromADistributor(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.ReleaseBuild, NodesPerSite: 8})
	nodes, hasDistributedRead := c.Sites[0].Nodes, regexp.MustCompile(`source_reads_total\{source="distributor"\} [1-9]`)
	harness.WaitUntil(t, "a gateway reads from a distributor", func() error {
		upload := c.UploadObject(nodes[0].URL, 1<<20+1)
		for _, node := range nodes {
			for range 20 {
				c.Client.GetObject(node.URL, upload)
			}
			if hasDistributedRead.Match(c.FetchAsAdmin(node.URL + "/metrics")) {
				return nil
			}
		}
		return errors.New("every gateway read from a holder")
	})
	c.RequireNoViolations()
}
