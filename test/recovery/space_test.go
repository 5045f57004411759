package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/faults"
	"github.com/mipic/haystore/test/harness"
)

func TestFullSiteRefusesUploadsAndResumesByItself(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, Settings: []string{harness.NoCache}})
	stopLoad := c.StartLoad(harness.ScenarioRate)
	c.WaitUntilUploaded(50)
	endAvailability := c.BeginInterval(history.Availability)
	setDisksFull := func(isFull bool) {
		for _, node := range c.Sites[0].Nodes {
			c.UpdatePlan(node, func(plan *faults.Plan) { plan.IsDiskFull = isFull })
		}
	}
	setDisksFull(true)
	for _, site := range c.Sites {
		harness.WaitUntil(t, "site "+site.Name+" refuses uploads", func() error {
			if upload := c.TryUpload(site.Nodes[0].URL, 1000); upload.Reply.Status != http.StatusServiceUnavailable {
				return fmt.Errorf("expected 503: %s", upload)
			}
			return nil
		})
	}
	stopLoad()
	live, _ := history.SplitUploads(c.GetEvents())
	c.DeleteObject(c.Sites[0].Nodes[0].URL, live[0])
	c.AuditObjects(harness.ConvergenceTimeout)
	endAvailability()

	setDisksFull(false)
	c.WaitUntilRecovered()
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
	c.WaitUntilRedundant()
}

func TestDeletedBytesLeaveEveryDisk(t *testing.T) {
	options := harness.ConversionOptions
	// No share of garbage triggers a compaction, so only the deadline can.
	options.Settings = slices.Concat(options.Settings, []string{"directory.compact_garbage_share=1", "directory.erase_deadline=3s"})
	c := harness.StartCluster(t, options)
	harness.ConvertVolumes(c)
	live, _ := history.SplitUploads(c.GetEvents())
	deleted := []history.Event{live[0], live[len(live)-1], c.UploadObject(c.Sites[0].Nodes[1].URL, 1000), c.UploadObject(c.Sites[1].Nodes[1].URL, 17<<20)}
	var samples [][]byte
	for _, upload := range deleted {
		for _, offset := range []int64{0, upload.Content.Size - 32} {
			sample, err := io.ReadAll(upload.Content.NewReader(offset, 32))
			require.NoError(t, err)
			require.Error(t, checkAbsentFromDisks(c, sample), "the search must find bytes that are stored")
			samples = append(samples, sample)
		}
		c.DeleteObject(c.Sites[0].Nodes[0].URL, upload)
	}
	harness.WaitUntil(t, "the deleted bytes are erased", func() error { return checkAbsentFromDisks(c, samples...) })
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
	c.WaitUntilRedundant()
}

// checkAbsentFromDisks fails if a node's file contains one of samples.
func checkAbsentFromDisks(c *harness.Cluster, samples ...[]byte) error {
	return checkAbsentFromNodes(c.ListNodes(), samples...)
}

func checkAbsentFromNodes(nodes []clusterfile.Process, samples ...[]byte) error {
	for index, node := range nodes {
		paths, err := harness.ListFiles(node)
		if err != nil {
			return err
		}
		for _, path := range paths {
			content, err := os.ReadFile(path)
			if errors.Is(err, os.ErrNotExist) { // the file may have a new name
				return checkAbsentFromNodes(nodes[index:], samples...)
			}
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
