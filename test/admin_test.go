package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/history"
)

// listObjectIDs omits the objects that the cluster uploaded at its start, which the history lacks.
func (c *testCluster) listObjectIDs(arguments ...string) (ids []string) {
	c.t.Helper()
	startedAt := c.getEvents()[0].Start.Truncate(time.Millisecond)
	for line := range strings.Lines(c.getShell().runCommand(append([]string{"admin", "list", "--json"}, arguments...)...)) {
		var object admin.Object
		require.NoError(c.t, json.Unmarshal([]byte(line), &object))
		if !object.UploadedAt.Before(startedAt) {
			ids = append(ids, object.ID)
		}
	}
	return ids
}

// fetchAsAdmin returns the body of a successful GET.
func (c *testCluster) fetchAsAdmin(url string) []byte {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, url, nil)
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.GetDescription().AdminToken)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, http.StatusOK, response.StatusCode, "%s", body)
	return body
}

// requireLiveObjectsListed returns the number of listed objects whose IDs were never issued.
func (c *testCluster) requireLiveObjectsListed(situation string) (unissuedCount int) {
	c.t.Helper()
	live, deleted := history.SplitUploads(c.getEvents())
	listed := c.listObjectIDs()
	require.Subset(c.t, listed, listIDs(live), situation)
	for _, id := range listIDs(deleted) {
		require.NotContains(c.t, listed, id, situation)
	}
	return len(listed) - len(live)
}

// requireExactListing allows the duplicate of a hedged upload only until its tombstone is committed.
func (c *testCluster) requireExactListing(situation string) {
	c.t.Helper()
	waitUntil(c.t, "the listing has no duplicates with "+situation, func() error {
		if count := c.requireLiveObjectsListed(situation); count > 0 {
			return fmt.Errorf("%d listed IDs were never issued", count)
		}
		return nil
	})
}

func TestListingHasExactlyTheLiveObjects(t *testing.T) {
	c := startCluster(t, clusterOptions{nodesPerSite: 7})
	shell, url := c.getShell(), c.sites[0].Nodes[0].URL
	c.populateCluster(24)
	c.uploadObject(url, 0)
	large := c.uploadObject(url, 17<<20)
	c.requireExactListing("open volumes")
	shell.runCommand("admin", "seal", "--all", "--wait")
	c.requireExactListing("replicas")
	shell.runCommand("admin", "compact", "--all", "--wait")
	c.requireExactListing("compacted replicas")
	shell.convertAll()
	c.deleteObject(url, large)
	c.requireExactListing("stripes")

	boundary := time.Now().Format(time.RFC3339Nano)
	older := c.listObjectIDs()
	newer := c.uploadObject(url, 5)
	require.Contains(t, c.listObjectIDs("--since", boundary), newer.ID)
	require.NotContains(t, c.listObjectIDs("--since", boundary), large.ID)
	require.Equal(t, older, c.listObjectIDs("--before", boundary))
	require.Empty(t, c.listObjectIDs("--since", "-2h"))
	require.Empty(t, c.listObjectIDs("--before", "2h"))
	require.Contains(t, shell.runCommand("admin", "list"), newer.ID+",5,")

	var paged []string
	for query := "limit=2"; query != ""; {
		var page admin.ObjectPage
		require.NoError(t, json.Unmarshal(c.fetchAsAdmin(url+"/v1/admin/objects?before="+strings.ReplaceAll(boundary, "+", "%2B")+"&"+query), &page))
		require.LessOrEqual(t, len(page.Objects), 2)
		for _, object := range page.Objects {
			paged = append(paged, object.ID)
		}
		if query = ""; page.Next != "" {
			query = "limit=2&cursor=" + page.Next
		}
	}
	require.Subset(t, paged, older)
	require.Len(t, paged, strings.Count(shell.runCommand("admin", "list", "--json", "--before", boundary), "\n"))

	c.requireExactListing("stripes and an open volume")
	// Restarted gateways open no more volumes, so that every volume with an object becomes a stripe.
	for _, node := range c.listNodes() {
		c.restartProcess(node)
	}
	shell.convertAll()
	c.killProcesses(c.sites[0].Nodes[1:5]...)
	c.requireExactListing("too few holders in this site")
	c.startProcesses(c.sites[0].Nodes[1:4]...)
	c.killProcesses(c.listSiteProcesses(cluster.SiteB)...)
	c.killProcesses(c.sites[0].Nodes[5])
	c.requireExactListing("two holders dead and the other site dark")
}

func TestStatusExplainsFailures(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	shell, paused := c.getShell(), c.sites[0].Nodes[0]
	c.populateCluster(6)
	shell.waitUntilHealthy()
	shell.requireRefusal("needs an admin token", "status", "--token", c.GetDescription().Token)

	// The first URL accepts connections and never answers.
	require.NoError(t, c.SignalProcess(paused.Name, syscall.SIGSTOP))
	oneSite := operatorShell{t, []string{"HAYSTORE_URL=" + strings.Join(listURLs(c.sites[0].Nodes), ","), "HAYSTORE_TOKEN=" + c.GetDescription().AdminToken}}
	oneSite.waitForStatus("the paused node is unhealthy", func(status admin.Status) bool {
		return status.Summary.Data.State == "at risk" && len(status.Summary.Unhealthy) == 1 && status.Summary.Unhealthy[0].Name == paused.Name
	})
	require.Regexp(t, paused.Name+` +(suspect|down) .*heartbeat`, oneSite.runCommand("status"))
	require.NoError(t, c.SignalProcess(paused.Name, syscall.SIGCONT))

	c.setLinkCut([2]bool{true, true})
	isRefused := func(status admin.Status) bool {
		return status.Summary.Uploads.State == "refused" && status.Summary.Link.State == "down"
	}
	require.NotEmpty(t, oneSite.waitForStatus("one site sees the cut", isRefused).Sites[1].Error)
	shell.waitForStatus("both sites see the cut", func(status admin.Status) bool {
		return isRefused(status) && len(status.Sites[0].Nodes)+len(status.Sites[1].Nodes) == 6
	})
	c.setLinkCut([2]bool{})

	c.killProcesses(c.sites[1].Directory[:3]...)
	shell.waitForStatus("the lost quorum is explained", func(status admin.Status) bool {
		return status.Summary.Uploads.State == "limited" && strings.Contains(status.Sites[1].Error, "2 of 5 members answer")
	})
	shell.requireRefusal("--only-site", "admin", "drain", paused.Name)
	shell.runCommand("admin", "scrub", "--all", "--wait", "--only-site", "a")
}

func TestAlertsNameExistingMetrics(t *testing.T) {
	c := startCluster(t, clusterOptions{nodesPerSite: 2})
	c.populateCluster(4)
	var exposition []byte
	for _, process := range c.listSiteProcesses(cluster.SiteA) {
		exposition = append(exposition, c.fetchAsAdmin(process.URL+"/metrics")...)
	}
	selectors := regexp.MustCompile(`(haystore_[a-z0-9_]*[a-z])(\{[^}]*\})?[^a-z_]`).FindAllStringSubmatch(string(readFileContent(t, "../deploy/alerts.yaml")), -1)
	require.Greater(t, len(selectors), 20)
	for _, selector := range selectors {
		assert.True(t, regexp.MustCompile(`(?m)^`+selector[1]+`[{ ]`).Match(exposition), "no process exports %s", selector[1])
		for _, matcher := range regexp.MustCompile(`\w+!?="[^"]*"`).FindAllString(selector[2], -1) {
			label := regexp.QuoteMeta(strings.Replace(matcher, "!=", "=", 1))
			assert.True(t, regexp.MustCompile(`(?m)^`+selector[1]+`\{.*`+label).Match(exposition), "%s has no series with %s", selector[1], matcher)
		}
	}
}
