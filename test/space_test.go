package test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/history"
	"github.com/mipic/haystore/test/faults"
)

func TestFullSiteRefusesUploadsAndResumesByItself(t *testing.T) {
	c := startCluster(t, clusterOptions{build: faultsBuild, settings: []string{noCache}})
	stopLoad := c.startLoad(scenarioRate)
	c.waitUntilUploaded(50)
	endAvailability := c.beginInterval(history.Availability)
	setDisksFull := func(isFull bool) {
		for _, node := range c.sites[0].Nodes {
			c.updatePlan(node, func(plan *faults.Plan) { plan.IsDiskFull = isFull })
		}
	}
	setDisksFull(true)
	for _, site := range c.sites {
		waitUntil(t, "site "+site.Name+" refuses uploads", func() error {
			if upload := c.tryUpload(site.Nodes[0].URL, 1000); upload.Reply.Status != http.StatusServiceUnavailable {
				return fmt.Errorf("expected 503: %s", upload)
			}
			return nil
		})
	}
	stopLoad()
	live, _ := history.SplitUploads(c.getEvents())
	c.deleteObject(c.sites[0].Nodes[0].URL, live[0])
	c.auditObjects(convergenceTimeout)
	endAvailability()

	setDisksFull(false)
	c.waitUntilRecovered()
	c.auditObjects(convergenceTimeout)
	c.requireNoViolations()
	c.waitUntilRedundant()
}

func TestDeletedBytesLeaveEveryDisk(t *testing.T) {
	options := conversionOptions
	// No share of garbage triggers a compaction, so only the deadline can.
	options.settings = slices.Concat(options.settings, []string{"directory.compact_garbage_share=1", "directory.erase_deadline=3s"})
	c := startCluster(t, options)
	convertVolumes(c)
	live, _ := history.SplitUploads(c.getEvents())
	deleted := []history.Event{live[0], live[len(live)-1], c.uploadObject(c.sites[0].Nodes[1].URL, 1000), c.uploadObject(c.sites[1].Nodes[1].URL, 17<<20)}
	var samples [][]byte
	for _, upload := range deleted {
		for _, offset := range []int64{0, upload.Content.Size - 32} {
			sample, err := io.ReadAll(upload.Content.NewReader(offset, 32))
			require.NoError(t, err)
			require.Error(t, c.checkAbsentFromDisks(sample), "the search must find bytes that are stored")
			samples = append(samples, sample)
		}
		c.deleteObject(c.sites[0].Nodes[0].URL, upload)
	}
	waitUntil(t, "the deleted bytes are erased", func() error { return c.checkAbsentFromDisks(samples...) })
	c.auditObjects(convergenceTimeout)
	c.requireNoViolations()
	c.waitUntilRedundant()
}

// checkAbsentFromDisks fails if a node's file contains one of samples, or changes its name during the search.
func (c *testCluster) checkAbsentFromDisks(samples ...[]byte) error {
	for _, node := range c.listNodes() {
		paths, err := listFiles(node)
		if err != nil {
			return err
		}
		for _, path := range paths {
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			if slices.ContainsFunc(samples, func(sample []byte) bool { return bytes.Contains(content, sample) }) {
				return fmt.Errorf("%s holds bytes of the object", path)
			}
		}
	}
	return nil
}
