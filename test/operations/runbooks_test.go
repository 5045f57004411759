package operations

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// Each test in this file follows the section of docs/operate/ that names it.

func TestRunbookDeploy(t *testing.T) {
	directory, port := harness.ReserveDirectoryAndPorts(t)
	shell := harness.Shell{T: t}
	allocateAddress := func() string { port++; return fmt.Sprint("127.0.0.1:", port) }
	members := map[string][]string{}
	for _, site := range []string{"a", "b"} {
		members[site] = []string{allocateAddress(), allocateAddress(), allocateAddress(), allocateAddress(), allocateAddress()}
	}
	bundles := filepath.Join(directory, "bundles")
	shell.RunCommand("init", "--dir", bundles, "--directory-a", strings.Join(members["a"], ","), "--directory-b", strings.Join(members["b"], ","))

	urls := map[string]string{}
	for site, addresses := range members {
		// The flags override only the settings whose defaults would collide on one machine.
		listArguments := func(role, name, rpcAddress, httpAddress string) []string {
			return []string{
				"--config", filepath.Join(bundles, "site-"+site, role, role+".toml"), "--name", name,
				"--data-dir", filepath.Join(directory, name), "--rpc-listen", rpcAddress, "--http-listen", httpAddress,
			}
		}
		for index, address := range addresses {
			name := fmt.Sprintf("%s-directory-%d", site, index)
			arguments := listArguments("directory", name, address, allocateAddress())
			shell.RunCommand(slices.Concat([]string{"directory", "bootstrap", "--new-cluster"}, arguments)...)
			shell.StartServer(filepath.Join(directory, name+".log"), slices.Concat([]string{"directory"}, arguments)...)
		}
		for index := range 2 {
			name, httpAddress := fmt.Sprintf("%s-node-%d", site, index), allocateAddress()
			urls[site] = "http://" + httpAddress
			shell.StartServer(filepath.Join(directory, name+".log"), slices.Concat([]string{"node", "--machine", name}, listArguments("node", name, allocateAddress(), httpAddress))...)
		}
	}
	adminToken, err := os.ReadFile(filepath.Join(bundles, "site-a/node/admin-tokens"))
	require.NoError(t, err)
	shell.Environment = []string{"HAYSTORE_URL=" + urls["a"], "HAYSTORE_TOKEN=" + strings.TrimSpace(string(adminToken))}
	shell.WaitUntilHealthy()

	client := history.NewClient(&history.Recorder{}, strings.TrimSpace(string(adminToken)))
	defer client.Close()
	var upload history.Event
	harness.WaitUntil(t, "site a accepts an upload", func() error {
		if upload = client.UploadObject(urls["a"], history.Content{Seed: 1, Size: 100_000}); !upload.IsAcknowledged() {
			return errors.New(upload.String())
		}
		return nil
	})
	require.Equal(t, upload.Reply.Digest, client.GetObject(urls["b"], upload).Reply.Digest)
}

func TestRunbookAddAndRemoveNodes(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	shell, removedNode := c.GetShell(), c.Sites[0].Nodes[1]
	c.PopulateCluster(12)
	shell.RequireRefusal("not safe to restart", "admin", "safe-to-restart", removedNode.Name)

	added, err := c.AddNodes(t.Context(), 1)
	require.NoError(t, err)
	c.Sites = c.GetDescription().Sites
	shell.WaitForStatus("the new nodes have joined", func(status admin.Status) bool {
		return len(status.Sites[0].Nodes) == 3 && len(status.Sites[1].Nodes) == 3 && status.Summary.Processes.State == "healthy"
	})
	require.Contains(t, shell.RunCommand("admin", "node", added[0]), "healthy")

	shell.RequireRefusal("drain it first", "admin", "remove-node", removedNode.Name)
	shell.RunCommand("admin", "drain", removedNode.Name)
	shell.RunCommand("admin", "undrain", removedNode.Name)
	shell.WaitForStatus("the drain has ended", func(status admin.Status) bool { return !status.Sites[0].Nodes[1].Draining })
	shell.RunCommand("admin", "drain", removedNode.Name, "--wait")
	shell.WaitForStatus("the drain is done", func(status admin.Status) bool {
		return slices.ContainsFunc(status.Sites[0].Operations, func(o admin.OperationProgress) bool {
			return o.Name == "drain "+removedNode.Name && o.State == "done" && o.Done == o.Total
		})
	})
	c.StopProcess(removedNode.Name, syscall.SIGTERM)
	shell.RunCommand("admin", "remove-node", removedNode.Name)
	c.DestroyProcesses(removedNode)
	c.Sites[0].Nodes = slices.Delete(c.Sites[0].Nodes, 1, 2)

	require.Len(t, shell.WaitUntilHealthy().Sites[0].Nodes, 2)
	c.PopulateCluster(4)
	c.VerifyAllObjects()
	c.WaitUntilRedundant()
}

func TestRunbookReplaceDisk(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{})
	shell, node := c.GetShell(), c.FindHolder(cluster.SiteB, c.UploadObject(c.Sites[1].Nodes[0].URL, 1000))
	c.PopulateCluster(12)
	shell.RunCommand("admin", "safe-to-restart", node.Name, "--wait")
	c.StopProcess(node.Name, syscall.SIGTERM)
	harness.WaitUntil(t, "the audit reports the stopped node", func() error {
		if output, err := shell.TryCommand("admin", "audit"); err == nil || !strings.Contains(output, node.Name) {
			return fmt.Errorf("audit printed %q", output)
		}
		return nil
	})
	require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "disk")))
	require.NoError(t, os.Mkdir(filepath.Join(node.DataDirectory, "disk"), 0o700))
	c.StartProcesses(node)
	c.VerifyAllObjects()
	c.WaitUntilRedundant()
	shell.WaitUntilHealthy()
}

func TestRunbookReplaceDirectoryMember(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{})
	shell, members := c.GetShell(), c.Sites[0].Directory
	c.PopulateCluster(6)

	c.DestroyProcesses(members[0])
	shell.WaitForStatus("the member is missed", func(status admin.Status) bool { return len(status.Summary.Unhealthy) == 1 })
	c.StartProcesses(members[0])
	shell.WaitUntilHealthy()

	// A new name takes the old member's address.
	address, err := c.GetRPCAddress(members[1].Name)
	require.NoError(t, err)
	c.DestroyProcesses(members[1])
	shell.WaitForStatus("a leader misses the member", func(status admin.Status) bool {
		return status.Sites[0].Error == "" && len(status.Summary.Unhealthy) == 1
	})
	shell.RunCommand("admin", "remove-member", members[1].Name)
	shell.RunCommand("admin", "add-member", "successor", address, "--only-site", "a")
	shell.StartServer(c.GetFilePath("successor.log"), "directory", "--config", c.GetConfigPath(members[1].Name), "--name", "successor")
	shell.WaitForStatus("the successor votes", func(status admin.Status) bool {
		return slices.ContainsFunc(status.Sites[0].Directory.Members, func(member admin.Member) bool {
			return member.Name == "successor" && member.Address == address && member.State == admin.MemberFollower
		})
	})

	// The quorum now needs both replacements.
	c.KillProcesses(members[2], members[3])
	c.PopulateCluster(6)
	shell.WaitForStatus("both members are missed", func(status admin.Status) bool { return len(status.Summary.Unhealthy) == 2 })
	shell.RequireRefusal("not safe to restart", "admin", "safe-to-restart", members[4].Name)
	c.VerifyAllObjects()
}

func TestRunbookRollingRestart(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 4})
	c.WaitUntilRecovered()
	firstIndex := len(c.GetEvents())
	c.RestartAllUnderLoad(func() {}, func() {})
	c.RequireNoFailedRequests(firstIndex)
	c.VerifyAllObjects()
}

func TestRunbookRebuildSite(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Settings: []string{"directory.detector.repair_grace=2s"}})
	shell := c.GetShell()
	c.PopulateCluster(18)
	c.DestroyProcesses(c.ListSiteProcesses(cluster.SiteA)...)
	status := shell.WaitForStatus("uploads are refused", func(status admin.Status) bool { return status.Summary.Uploads.State == "refused" })
	require.Empty(t, status.Sites[1].Error)

	c.StartProcesses(c.Sites[0].Nodes...)
	c.BootstrapDirectory(cluster.SiteA)
	shell.RunAudit()

	// The end of the audit means that the new site needs the other no longer.
	c.KillProcesses(c.ListSiteProcesses(cluster.SiteB)...)
	c.AuditObjects(harness.ConvergenceTimeout)
	c.StartProcesses(c.ListSiteProcesses(cluster.SiteB)...)
	c.PopulateCluster(4)
	c.RequireNoViolations()
	c.WaitUntilRedundant()
}

func TestRunbookRebuildDirectory(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 7})
	shell := c.GetShell()
	c.PopulateCluster(12)
	shell.ConvertAll()
	c.PopulateCluster(6)
	c.DestroyProcesses(c.Sites[1].Directory...)
	c.BootstrapDirectory(cluster.SiteB)
	// The stores forget their tombstones, so that only the new directory can supply them.
	c.KillProcesses(c.Sites[1].Nodes...)
	c.StartProcesses(c.Sites[1].Nodes...)
	c.PopulateCluster(6)
	c.VerifyAllObjects()
	require.NotZero(t, shell.WaitUntilHealthy().Sites[1].Volumes.Striped, "the stripes were adopted")
	c.WaitUntilRedundant()
}

func TestRunbookRestoreBackup(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 7, Settings: []string{harness.NoCache}})
	shell, url := c.GetShell(), c.Sites[0].Nodes[0].URL
	backupPath, deletedPath, configPath := c.GetFilePath("backup.gz"), c.GetFilePath("deleted.txt"), c.GetConfigPath("b-directory-0")
	restore := []string{"directory", "restore", "--config", configPath, "--input", backupPath, "--deleted", deletedPath}
	c.PopulateCluster(12)
	knownToApplication, knownToStores := c.UploadObject(url, 1000), c.UploadObject(url, 1000)
	shell.RunCommand("directory", "backup", "--config", configPath, "--output", backupPath)
	require.NoError(t, os.WriteFile(deletedPath, nil, 0o600))
	shell.RequireRefusal("is running", restore...)

	// After the backup, its open volumes become stripes, and new volumes take uploads and deletes.
	shell.ConvertAll()
	c.DeleteObject(url, knownToStores)
	c.PopulateCluster(12)
	_, deleted := history.SplitUploads(c.GetEvents())
	for _, upload := range deleted {
		for _, site := range c.Sites {
			harness.WaitUntil(t, "a store has the tombstone", func() error {
				if read := c.Client.GetObject(site.Nodes[0].URL, upload); read.Reply.Status != http.StatusNotFound {
					return errors.New(read.String())
				}
				return nil
			})
		}
	}
	// No store receives this delete, so only the application's list has it.
	require.NoError(t, os.WriteFile(deletedPath, []byte(knownToApplication.ID+"\n"), 0o600))
	c.Client.Recorder.Record(newDeleteEvent(knownToApplication))
	c.DestroyProcesses(slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory)...)

	c.BootstrapDirectory(cluster.SiteA)
	stoppedNode := c.Sites[0].Nodes[6]
	c.KillProcesses(stoppedNode)
	shell.RequireRefusal("store "+stoppedNode.Name, restore...)
	c.StartProcesses(stoppedNode)
	harness.WaitUntil(t, "the restore succeeds", func() error {
		_, err := shell.TryCommand(restore...)
		return err
	})
	shell.RequireRefusal("is in service", restore...)
	c.BootstrapDirectory(cluster.SiteB)

	c.KillProcesses(c.ListNodes()...)
	c.StartProcesses(c.ListNodes()...)
	c.PopulateCluster(6) // the checker reports an ID that is issued twice
	c.VerifyAllObjects()
	c.WaitUntilRedundant()
	requireLiveObjectsListed(c, "a restored directory") // the killed gateways may have left duplicates of hedged uploads
}

// newDeleteEvent stands for a delete that the directories acknowledged just before they were destroyed.
func newDeleteEvent(upload history.Event) history.Event {
	return history.Event{Kind: history.Delete, ID: upload.ID, Start: time.Now(), End: time.Now(), Reply: history.Reply{Status: http.StatusNoContent}}
}

func TestEveryRunbookNamesItsTest(t *testing.T) {
	paths, err := filepath.Glob("../*/*_test.go")
	require.NoError(t, err)
	var sources string
	for _, path := range paths {
		sources += string(harness.ReadFileContent(t, path))
	}
	var sections []string
	for _, page := range []string{"deployment", "operations", "disaster-recovery"} {
		sections = append(sections, strings.Split(string(harness.ReadFileContent(t, "../../docs/operate/"+page+".md")), "\n## ")[1:]...)
	}
	for _, section := range sections {
		title, _, _ := strings.Cut(section, "\n")
		match := regexp.MustCompile("Tests?:\\s`(\\w+)`").FindStringSubmatch(section)
		require.True(t, match != nil && strings.Contains(sources, "func "+match[1]+"("), "section %q names no existing test", title)
	}
}
