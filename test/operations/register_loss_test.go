package operations

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/test/harness"
)

func TestRebuiltSiteRefusesOnlyTheRegistersThatItMayHaveLost(t *testing.T) {
	const countPerKind = 6
	c, registers, url := startClusterWithRegisters(t, harness.Options{NodesPerSite: 3}, countPerKind)
	secret := strings.TrimSpace(string(harness.ReadFileContent(t, c.GetFilePath("secrets/site-a/node/url-secrets"))))
	useNewPaths := func() {
		for range countPerKind {
			for _, nonce := range []string{rand.Text(), signedurl.GenerateNonce(time.Now())} {
				registers.AddSignedPath(url, signedurl.Upload{MaxSize: 100, ExpiresUnix: time.Now().Add(time.Hour).Unix(), Nonce: nonce}.SignPath([]byte(secret)))
			}
		}
	}
	useNewPaths()
	c.DestroyProcesses(c.ListSiteProcesses(cluster.SiteA)...)
	c.StartProcesses(c.Sites[0].Nodes...)
	c.BootstrapDirectory(cluster.SiteA)
	registers.RequireUnchangedOrRefused(url) // mostly before the site has a layout
	c.WaitForRegisterHolders(cluster.SiteA, 3)
	useNewPaths()
	require.GreaterOrEqual(t, registers.RequireUnchangedOrRefused(c.Sites[1].Nodes[0].URL), countPerKind)
	for range countPerKind {
		c.GetShell().RunCommand("put", c.GetFilePath("cluster.json")) // with keys of the client's own making
	}
}
