package interfaces

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/test/harness"
)

func TestReadsOfReplicasAndStripesTakeNoSecondHop(t *testing.T) {
	findProgram(t, "haproxy")
	findProgram(t, "nginx")
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 7, Settings: []string{harness.NoCache}})
	nodes := c.Sites[0].Nodes
	var ids []client.ID
	for index, size := range []int64{1000, 100_000, 100_000, 100_000, 100_000, 2 << 20} {
		ids = append(ids, client.ID(c.UploadObject(nodes[index%2].URL, size).ID))
	}
	countProxiedReads := func() (total float64) {
		for _, node := range c.ListNodes() {
			count, err := bench.ReadMetric(node.URL, c.GetDescription().AdminToken, `haystore_gateway_source_reads_total{source="holder"}`)
			require.NoError(t, err)
			total += count
		}
		return total
	}
	// readAll reports whether any gateway had to call a holder.
	readAll := func(options client.Options) (isProxied bool) {
		store, err := client.New(options)
		require.NoError(t, err)
		defer store.Close()
		initialCount := countProxiedReads()
		for index := range 3 * len(ids) {
			reader, err := store.Get(t.Context(), ids[index%len(ids)])
			require.NoError(t, err)
			require.NoError(t, reader.ID.Verify(reader))
			reader.Close()
		}
		return countProxiedReads() > initialCount
	}
	frontEnds := map[string]client.Options{"the Go client": {URLs: []string{nodes[0].URL}}}
	for program := range harness.BalancerFiles {
		urls := []string{harness.StartBalancerForSites(t, program, nodes, c.Sites[1].Nodes)}
		frontEnds[program], frontEnds["the Go client behind "+program] = client.Options{URLs: urls, DisableDirectReads: true}, client.Options{URLs: urls}
	}
	for _, form := range []string{"replicas", "stripes"} {
		if form == "stripes" {
			c.GetShell().ConvertAll()
			require.Positive(t, c.WaitUntilRedundant())
		}
		require.True(t, readAll(client.Options{URLs: harness.ListURLs(nodes), DisableDirectReads: true}))
		for name, options := range frontEnds {
			waittest.WaitUntil(t, fmt.Sprint(name, " reads all ", form, " directly"), func() bool { return !readAll(options) })
		}
	}
}

func TestBalancersReuseConnectionsToTheHolderAndFallBackToAnyGateway(t *testing.T) {
	const holder = "a-node-1"
	clipPath := "/v1/objects/" + objectid.ID{Size: 4 << 20}.String()
	for program, fileName := range harness.BalancerFiles {
		t.Run(program, func(t *testing.T) {
			findProgram(t, program)
			var gateways []clusterfile.Process
			var connections sync.Map
			var reuseCount atomic.Int64
			servers := map[string]*httptest.Server{}
			for index := range 6 {
				name := fmt.Sprintf("%s-node-%d", cluster.Site(index/3), index%3)
				servers[name] = harness.NewFakeGateway(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
					switch query, isLookup := request.URL.Query(), strings.HasSuffix(request.URL.Path, "/gateway"); {
					case strings.HasPrefix(request.URL.Path, "/readyz"):
					case isLookup && !query.Has("holder"):
						http.NotFound(response, request)
					case isLookup:
						response.Header().Set("Haystore-Gateway", query.Get("holder"))
						response.WriteHeader(http.StatusNoContent)
					case query.Has("viral") && request.Header.Get("Haystore-Gateway") == name:
						response.WriteHeader(http.StatusTooEarly)
					default:
						if _, isReused := connections.LoadOrStore(request.RemoteAddr, true); isReused {
							reuseCount.Add(1)
						}
						_, _ = io.WriteString(response, name)
					}
				}))
				t.Cleanup(servers[name].Close)
				gateways = append(gateways, clusterfile.Process{Name: name, URL: servers[name].URL})
			}
			// A pause of the test must not look like a dark gateway.
			f := fakeSites{t: t, url: harness.StartBalancer(t, gateways, program, fileName, " 100ms", " 30s", " 500ms", " 30s", " 3s", " 30s")}
			for _, path := range []string{imagePath, imagePath + ".jpg", clipPath} {
				for range 20 {
					f.requireContent(path+"?holder="+holder, holder)
				}
			}
			require.Greater(t, reuseCount.Load(), int64(20))

			requireGateway := func(query, expectedPattern string) {
				for _, path := range []string{imagePath, clipPath, imagePath, clipPath, imagePath, clipPath} {
					_, _, content := f.sendRequest(http.MethodGet, path+query, nil)
					require.Regexp(t, expectedPattern, content, path+query)
				}
			}
			for _, query := range []string{"", "?holder=unlisted", "?viral&holder=" + holder} {
				requireGateway(query, "^a-node")
			}
			servers[holder].Close()
			requireGateway("?holder="+holder, "^a-node")
		})
	}
}
