package operations

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

// panickingStoreBuild has a bug in disk reads of 77 KB, in page cache reads of 88 KB, and in every conversion to a stripe.
var panickingStoreBuild = harness.NewMutatedBuild(
	harness.Mutation{
		PathPrefix: "internal/engine/volume/read.go", OldText: "readCached(destination []byte, fileOffset int64) error {",
		NewText: `readCached(destination []byte, fileOffset int64) error { if len(destination)/1000 == 77 { panic("seeded") }`,
	},
	harness.Mutation{
		PathPrefix: "internal/engine/volume/read.go", OldText: "TryReadNeedle(sequence cluster.Sequence, offset, length int) (buffer.Ref, error) {",
		NewText: `TryReadNeedle(sequence cluster.Sequence, offset, length int) (buffer.Ref, error) { if length/1000 == 77 { return buffer.Ref{}, vfs.ErrWouldBlock }; if length/1000 == 88 { panic("seeded") }`,
	},
	harness.Mutation{PathPrefix: "internal/engine/erasure/code.go", OldText: "func Encode(ranges Ranges) error {", NewText: `func Encode(ranges Ranges) error { panic("seeded")`},
)

// The harness fails the test if a process exits.
func TestPanicEndsOnlyItsRequestOrJob(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: panickingStoreBuild, NodesPerSite: 7, Settings: []string{harness.NoCache, harness.NoRecordCache}})
	for _, size := range []int64{77_000, 88_000} {
		upload := c.UploadObject(c.Sites[0].Nodes[0].URL, size)
		for _, node := range c.ListNodes() {
			read := c.Client.GetObject(node.URL, upload)
			require.GreaterOrEqual(t, read.Reply.Status, http.StatusInternalServerError, "%s", read)
		}
		c.DeleteObject(c.Sites[0].Nodes[0].URL, upload)
	}
	c.PopulateCluster(12)
	c.GetShell().RunCommand("admin", "seal", "--all", "--wait")
	c.GetShell().RunCommand("admin", "convert", "--all")
	for _, scope := range []string{"rpc ReadNeedle", "job"} {
		harness.WaitUntil(t, "the panics are counted", func() error {
			for _, node := range c.ListNodes() {
				if strings.Contains(string(c.FetchAsAdmin(node.URL+"/metrics")), fmt.Sprintf("haystore_panics_total{scope=%q}", scope)) {
					return nil
				}
			}
			return fmt.Errorf("no node has counted a panic in %q", scope)
		})
	}
	c.VerifyAllObjects()
}
