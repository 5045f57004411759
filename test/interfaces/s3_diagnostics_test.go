package interfaces

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/lab/devcluster/link"
	"github.com/mipic/haystore/test/harness"
)

// checkS3Diagnostics leaves the link so slow that every write is logged.
func checkS3Diagnostics(t *testing.T, f *s3Fixture) {
	node := f.cluster.Sites[1].Nodes[0]
	upload := f.cluster.UploadObject(node.URL, 1000)
	f.putText("secret-key", "text")
	f.sendSigned("GET", "/?list-type=2", "")
	require.Contains(t, string(f.cluster.FetchAsAdmin(node.URL+"/metrics")), `haystore_gateway_requests_total{operation="list",status="200"}`)

	f.cluster.UpdateLink(func(conditions *link.Conditions) { conditions.RoundTrip = frontend.SlowRequestLatency })
	for pattern, sendRequest := range map[string]func(){
		`operation=delete .*commit of tombstones`: func() { f.cluster.Client.DeleteObject(node.URL, upload) },
		`operation=delete .*bucket=diagnostics .*name table WriteTable`: func() {
			f.sendOnce(f.signRequest(f.newRequest("DELETE", "/secret-key", ""), time.Now()))
		},
	} {
		harness.WaitUntil(t, "the request is logged as slow", func() error {
			sendRequest()
			log := harness.ReadFileContent(t, f.cluster.GetLogPath(node.Name))
			require.NotContains(t, string(log), "secret-key")
			if !regexp.MustCompile("request was slow.*" + pattern).Match(log) {
				return fmt.Errorf("no line matches %q", pattern)
			}
			return nil
		})
	}
}
