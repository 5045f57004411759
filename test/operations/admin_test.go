package operations

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// listObjectIDs omits the objects that the cluster uploaded at its start, which the history lacks.
func listObjectIDs(c *harness.Cluster, arguments ...string) (ids []string) {
	c.T.Helper()
	startedAt := c.GetEvents()[0].Start.Truncate(time.Millisecond)
	for line := range strings.Lines(c.GetShell().RunCommand(append([]string{"admin", "list", "--json"}, arguments...)...)) {
		var object admin.Object
		require.NoError(c.T, json.Unmarshal([]byte(line), &object))
		if !object.UploadedAt.Before(startedAt) {
			ids = append(ids, object.ID)
		}
	}
	return ids
}

// requireLiveObjectsListed returns the number of listed objects whose IDs were never issued.
func requireLiveObjectsListed(c *harness.Cluster, scenario string) (unissuedCount int) {
	c.T.Helper()
	live, deleted := history.SplitUploads(c.GetEvents())
	listed := listObjectIDs(c)
	require.Subset(c.T, listed, harness.ListIDs(live), scenario)
	for _, id := range harness.ListIDs(deleted) {
		require.NotContains(c.T, listed, id, scenario)
	}
	return len(listed) - len(live)
}

// requireExactListing allows the duplicate of a hedged upload only until its tombstone is committed.
func requireExactListing(c *harness.Cluster, scenario string) {
	c.T.Helper()
	harness.WaitUntil(c.T, "the listing has no duplicates with "+scenario, func() error {
		if count := requireLiveObjectsListed(c, scenario); count > 0 {
			return fmt.Errorf("%d listed IDs were never issued", count)
		}
		return nil
	})
}

func TestListingHasExactlyTheLiveObjects(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 7})
	shell, url := c.GetShell(), c.Sites[0].Nodes[0].URL
	c.PopulateCluster(24)
	c.UploadObject(url, 0)
	large := c.UploadObject(url, 17<<20)
	requireExactListing(c, "open volumes")
	shell.RunCommand("admin", "seal", "--all", "--wait")
	requireExactListing(c, "replicas")
	shell.RunCommand("admin", "compact", "--all", "--purge-trash", "--wait")
	requireExactListing(c, "compacted replicas")
	shell.ConvertAll()
	c.DeleteObject(url, large)
	requireExactListing(c, "stripes")

	boundary := time.Now().Format(time.RFC3339Nano)
	older := listObjectIDs(c)
	newer := c.UploadObject(url, 5)
	require.Contains(t, listObjectIDs(c, "--since", boundary), newer.ID)
	require.NotContains(t, listObjectIDs(c, "--since", boundary), large.ID)
	require.ElementsMatch(t, older, listObjectIDs(c, "--before", boundary))
	require.Empty(t, listObjectIDs(c, "--since", time.Now().Add(2*time.Hour).Format(time.RFC3339)))
	require.Empty(t, listObjectIDs(c, "--before", "2h"))
	require.Contains(t, shell.RunCommand("admin", "list"), newer.ID+",5,")

	var paged []string
	for query := "limit=2"; query != ""; {
		var page admin.ObjectPage
		require.NoError(t, json.Unmarshal(c.FetchAsAdmin(url+"/v1/admin/objects?before="+strings.ReplaceAll(boundary, "+", "%2B")+"&"+query), &page))
		require.LessOrEqual(t, len(page.Objects), 2)
		for _, object := range page.Objects {
			paged = append(paged, object.ID)
		}
		if query = ""; page.Next != "" {
			query = "limit=2&cursor=" + page.Next
		}
	}
	require.Subset(t, paged, older)
	require.Len(t, paged, strings.Count(shell.RunCommand("admin", "list", "--json", "--before", boundary), "\n"))

	requireExactListing(c, "stripes and an open volume")
	// Restarted gateways open no more volumes, so that every volume with an object becomes a stripe.
	for _, node := range c.ListNodes() {
		c.RestartProcess(node)
	}
	shell.ConvertAll()
	c.KillProcesses(c.Sites[0].Nodes[1:5]...)
	requireExactListing(c, "too few holders in this site")
	c.StartProcesses(c.Sites[0].Nodes[1:4]...)
	c.KillProcesses(c.ListSiteProcesses(cluster.SiteB)...)
	c.KillProcesses(c.Sites[0].Nodes[5])
	requireExactListing(c, "two holders dead and the other site dark")
}

func TestStatusExplainsFailures(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{})
	shell := c.GetShell()
	c.PopulateCluster(6)
	shell.WaitUntilHealthy()
	holderIndex := slices.Index(c.Sites[0].Nodes, c.FindHolder(cluster.SiteA, c.UploadObject(c.Sites[0].Nodes[0].URL, 1000)))
	nodes := slices.Concat(c.Sites[0].Nodes[holderIndex:], c.Sites[0].Nodes[:holderIndex])
	paused := nodes[0]
	shell.RequireRefusal("needs an admin token", "status", "--token", c.GetDescription().Token)

	// The first URL accepts connections and never answers.
	require.NoError(t, c.SignalProcess(paused.Name, syscall.SIGSTOP))
	oneSite := harness.Shell{T: t, Environment: []string{"HAYSTORE_URL=" + strings.Join(harness.ListURLs(nodes), ","), "HAYSTORE_TOKEN=" + c.GetDescription().AdminToken}}
	oneSite.WaitForStatus("the paused node is unhealthy", func(status admin.Status) bool {
		return status.Summary.Data.State == "at risk" && len(status.Summary.Unhealthy) == 1 && status.Summary.Unhealthy[0].Name == paused.Name
	})
	require.Regexp(t, paused.Name+` +(suspect|down) .*heartbeat`, oneSite.RunCommand("status"))
	require.NoError(t, c.SignalProcess(paused.Name, syscall.SIGCONT))

	c.SetLinkCut([2]bool{true, true})
	isRefused := func(status admin.Status) bool {
		return status.Summary.Uploads.State == "refused" && status.Summary.Link.State == "down"
	}
	require.NotEmpty(t, oneSite.WaitForStatus("one site sees the cut", isRefused).Sites[1].Error)
	shell.WaitForStatus("both sites see the cut", func(status admin.Status) bool {
		return isRefused(status) && len(status.Sites[0].Nodes)+len(status.Sites[1].Nodes) == 6
	})
	c.SetLinkCut([2]bool{})

	c.KillProcesses(c.Sites[1].Directory[:3]...)
	shell.WaitForStatus("the lost quorum is explained", func(status admin.Status) bool {
		return status.Summary.Uploads.State == "limited" && strings.Contains(status.Sites[1].Error, "2 of 5 members answer")
	})
	shell.RequireRefusal("--only-site", "admin", "drain", paused.Name)
	shell.RunCommand("admin", "scrub", "--all", "--wait", "--only-site", "a")
}

func TestAlertsNameExistingMetrics(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	c.PopulateCluster(4)
	var exposition []byte
	for _, process := range c.ListSiteProcesses(cluster.SiteA) {
		exposition = append(exposition, c.FetchAsAdmin(process.URL+"/metrics")...)
	}
	selectors := regexp.MustCompile(`(haystore_[a-z0-9_]*[a-z])(\{[^}]*\})?[^a-z_]`).FindAllStringSubmatch(string(harness.ReadFileContent(t, "../../deploy/alerts.yaml")), -1)
	require.Greater(t, len(selectors), 20)
	for _, selector := range selectors {
		assert.True(t, regexp.MustCompile(`(?m)^`+selector[1]+`[{ ]`).Match(exposition), "no process exports %s", selector[1])
		for _, matcher := range regexp.MustCompile(`\w+!?="[^"]*"`).FindAllString(selector[2], -1) {
			label := regexp.QuoteMeta(strings.Replace(matcher, "!=", "=", 1))
			assert.True(t, regexp.MustCompile(`(?m)^`+selector[1]+`\{.*`+label).Match(exposition), "%s has no series with %s", selector[1], matcher)
		}
	}
}
