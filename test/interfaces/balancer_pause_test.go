package interfaces

import (
	"fmt"
	"net/http"
	"net/netip"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/test/harness"
)

// A proxy counts a connection as idle once the kernel has the rest of the response.
func TestProxiesKeepAnIdleConnectionForAnHour(t *testing.T) {
	for fileName, pattern := range map[string]string{
		"nginx.conf": `listen 8443[^{}]*\n  keepalive_timeout 1h;`, "cdn-nginx.conf": `listen 8080[^{}]*\n  keepalive_timeout 1h;`,
	} {
		require.Regexp(t, pattern, harness.ReadDeployFile(t, fileName), fileName)
	}
}

// Linux resets a closed socket whose peer has had no window for some minutes.
func TestBalancersKeepTheSocketOfAPausedLastResponse(t *testing.T) {
	// contentLength exceeds the client's receive buffer, and fits into the balancer's send buffer.
	const contentLength, connectionCount, finWait1State = 300_000, 20, 4
	findProgram(t, "haproxy")
	findProgram(t, "nginx")
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 3})
	path := "/v1/objects/" + c.UploadObject(c.Sites[0].Nodes[0].URL, contentLength).ID
	startDownloads := func(t *testing.T, program string) (hasOrphan func() bool) {
		url := harness.StartBalancer(t, c.ListNodes(), program, harness.BalancerFiles[program])
		waitForStatusCode(t, url+path, http.StatusOK)
		address := netip.MustParseAddrPort(clusterfile.Process{URL: url}.GetAddress())
		// countSockets counts those that are shut down with at least 64 KiB unsent.
		countSockets := func(inodePattern string) int {
			pattern := regexp.MustCompile(fmt.Sprintf(`:%04X \w+:\w+ %02X 000[1-9]\S+( +\S+){4} +%s `, address.Port(), finWait1State, inodePattern))
			return len(pattern.FindAll(harness.ReadFileContent(t, "/proc/net/tcp"), -1))
		}
		for range connectionCount {
			conn, err := harness.DialURL(url)
			require.NoError(t, err)
			t.Cleanup(func() { conn.Close() })
			fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: gateway\r\nConnection: close\r\n\r\n", path)
		}
		waittest.WaitUntil(t, "the balancer has written a response", func() bool { return countSockets(`\d+`) > 0 })
		return func() bool { return countSockets("0") > 0 }
	}
	for _, program := range []string{"nginx", "haproxy"} {
		t.Run(program, func(t *testing.T) {
			hasOrphan := startDownloads(t, program)
			knownbug.ExpectFailure(t, "balancers-truncate-pause-near-end", func(t require.TestingT) {
				require.Never(t, hasOrphan, 30*time.Second, 50*time.Millisecond)
			})
		})
	}
}
