package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/clusterfile"
	"github.com/mipic/haystore/internal/history"
)

// Each test in this file follows the section of docs/operations.md that names it.

func TestRunbookDeploy(t *testing.T) {
	directory, port := reserveDirectoryAndPorts(t)
	shell := operatorShell{t: t}
	takeAddress := func() string { port++; return fmt.Sprint("127.0.0.1:", port) }
	members := map[string][]string{}
	for _, site := range []string{"a", "b"} {
		members[site] = []string{takeAddress(), takeAddress(), takeAddress(), takeAddress(), takeAddress()}
	}
	bundles := filepath.Join(directory, "bundles")
	shell.runCommand("init", "--dir", bundles, "--directory-a", strings.Join(members["a"], ","), "--directory-b", strings.Join(members["b"], ","))

	urls := map[string]string{}
	for site, addresses := range members {
		// The flags replace only what differs between machines by itself.
		listArguments := func(role, name, rpcAddress, httpAddress string) []string {
			return []string{
				"--config", filepath.Join(bundles, "site-"+site, role, role+".toml"), "--name", name,
				"--data-dir", filepath.Join(directory, name), "--rpc-listen", rpcAddress, "--http-listen", httpAddress,
			}
		}
		for index, address := range addresses {
			name := fmt.Sprintf("%s-directory-%d", site, index)
			arguments := listArguments("directory", name, address, takeAddress())
			shell.runCommand(slices.Concat([]string{"directory", "bootstrap"}, arguments)...)
			shell.startServer(filepath.Join(directory, name+".log"), slices.Concat([]string{"directory"}, arguments)...)
		}
		for index := range 2 {
			name, httpAddress := fmt.Sprintf("%s-node-%d", site, index), takeAddress()
			urls[site] = "http://" + httpAddress
			shell.startServer(filepath.Join(directory, name+".log"), slices.Concat([]string{"node", "--machine", name}, listArguments("node", name, takeAddress(), httpAddress))...)
		}
	}
	adminToken, err := os.ReadFile(filepath.Join(bundles, "site-a/node/admin-tokens"))
	require.NoError(t, err)
	shell.environment = []string{"HAYSTORE_URL=" + urls["a"], "HAYSTORE_TOKEN=" + strings.TrimSpace(string(adminToken))}
	shell.waitUntilHealthy()

	client := history.NewClient(&history.Recorder{}, strings.TrimSpace(string(adminToken)))
	defer client.Close()
	var upload history.Event
	waitUntil(t, "site a accepts an upload", func() error {
		if upload = client.UploadObject(urls["a"], history.Content{Seed: 1, Size: 100_000}); !upload.IsAcknowledged() {
			return errors.New(upload.String())
		}
		return nil
	})
	require.Equal(t, upload.Reply.Digest, client.GetObject(urls["b"], upload).Reply.Digest)
}

func TestRunbookAddAndRemoveNodes(t *testing.T) {
	c := startCluster(t, clusterOptions{nodesPerSite: 2})
	shell, removedNode := c.getShell(), c.sites[0].Nodes[1]
	c.populateCluster(12)
	shell.requireRefusal("not safe to restart", "admin", "safe-to-restart", removedNode.Name)

	added, err := c.AddNodes(t.Context(), 1)
	require.NoError(t, err)
	c.sites = c.GetDescription().Sites
	shell.waitForStatus("the new nodes have joined", func(status admin.Status) bool {
		return len(status.Sites[0].Nodes) == 3 && len(status.Sites[1].Nodes) == 3 && status.Summary.Processes.State == "healthy"
	})
	require.Contains(t, shell.runCommand("admin", "node", added[0]), "healthy")

	shell.requireRefusal("drain it first", "admin", "remove-node", removedNode.Name)
	shell.runCommand("admin", "drain", removedNode.Name)
	shell.runCommand("admin", "undrain", removedNode.Name)
	shell.waitForStatus("the drain has ended", func(status admin.Status) bool { return !status.Sites[0].Nodes[1].Draining })
	shell.runCommand("admin", "drain", removedNode.Name, "--wait")
	c.StopProcess(removedNode.Name, syscall.SIGTERM)
	shell.runCommand("admin", "remove-node", removedNode.Name)
	c.destroyProcesses(removedNode)
	c.sites[0].Nodes = slices.Delete(c.sites[0].Nodes, 1, 2)

	require.Len(t, shell.waitUntilHealthy().Sites[0].Nodes, 2)
	c.populateCluster(4)
	c.verifyAllObjects()
	c.waitUntilRedundant()
}

func TestRunbookReplaceDisk(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	shell, node := c.getShell(), c.sites[1].Nodes[0]
	c.populateCluster(12)
	shell.runCommand("admin", "safe-to-restart", node.Name, "--wait")
	c.StopProcess(node.Name, syscall.SIGTERM)
	waitUntil(t, "the audit reports the stopped node", func() error {
		if output, err := shell.tryCommand("admin", "audit"); err == nil || !strings.Contains(output, node.Name) {
			return fmt.Errorf("audit printed %q", output)
		}
		return nil
	})
	require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "disk")))
	c.startProcesses(node)
	c.verifyAllObjects()
	c.waitUntilRedundant()
	shell.waitUntilHealthy()
}

func TestRunbookReplaceDirectoryMember(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	shell, members := c.getShell(), c.sites[0].Directory
	c.populateCluster(6)

	c.destroyProcesses(members[0])
	shell.waitForStatus("the member is missed", func(status admin.Status) bool { return len(status.Summary.Unhealthy) == 1 })
	c.startProcesses(members[0])
	shell.waitUntilHealthy()

	// A new name takes the old member's address.
	address, err := c.GetRPCAddress(members[1].Name)
	require.NoError(t, err)
	c.destroyProcesses(members[1])
	shell.runCommand("admin", "remove-member", members[1].Name)
	shell.runCommand("admin", "add-member", "successor", address, "--only-site", "a")
	shell.startServer(c.getFilePath("successor.log"), "directory", "--config", c.GetConfigPath(members[1].Name), "--name", "successor")
	shell.waitForStatus("the successor votes", func(status admin.Status) bool {
		return slices.Contains(status.Sites[0].Directory.Members, admin.Member{Name: "successor", Address: address, State: admin.MemberFollower})
	})

	// The quorum now needs both replacements.
	c.killProcesses(members[2], members[3])
	c.populateCluster(6)
	shell.waitForStatus("both members are missed", func(status admin.Status) bool { return len(status.Summary.Unhealthy) == 2 })
	shell.requireRefusal("not safe to restart", "admin", "safe-to-restart", members[4].Name)
	c.verifyAllObjects()
}

func TestRunbookRollingRestart(t *testing.T) {
	c := startCluster(t, clusterOptions{nodesPerSite: 4})
	shell := c.getShell()
	c.waitUntilRecovered()
	firstIndex := len(c.getEvents())
	// The load stands for a load balancer, from which a node is withdrawn before it stops.
	restartUnderLoad := func(servingIndex int, listRestarted func(clusterfile.Site) []clusterfile.Process) {
		ctx, cancel := context.WithCancel(t.Context())
		var load sync.WaitGroup
		defer load.Wait()
		defer cancel()
		urls := [][]string{{c.sites[0].Nodes[servingIndex].URL}, {c.sites[1].Nodes[servingIndex].URL}}
		load.Go(func() {
			c.client.RunLoad(ctx, history.Load{Sites: urls, Seed: c.lastSeed.Add(1), RequestsPerSecond: 60, MaxLiveBytes: 64 << 20})
		})
		c.waitUntilUploaded(5)
		for _, site := range c.sites {
			for _, process := range listRestarted(site) {
				shell.runCommand("admin", "safe-to-restart", process.Name, "--wait")
				c.logf("restarting %s", process.Name)
				c.restartProcess(process)
			}
		}
	}
	restartUnderLoad(0, func(site clusterfile.Site) []clusterfile.Process {
		return slices.Concat(site.Directory, site.Nodes[1:])
	})
	restartUnderLoad(1, func(site clusterfile.Site) []clusterfile.Process { return site.Nodes[:1] })
	c.requireNoFailedRequests(firstIndex)
	c.verifyAllObjects()
}

func TestRunbookRebuildSite(t *testing.T) {
	c := startCluster(t, clusterOptions{settings: []string{"directory.detector.repair_grace=2s"}})
	shell := c.getShell()
	c.populateCluster(18)
	c.destroyProcesses(c.listSiteProcesses(cluster.SiteA)...)
	status := shell.waitForStatus("uploads are refused", func(status admin.Status) bool { return status.Summary.Uploads.State == "refused" })
	require.Empty(t, status.Sites[1].Error)

	c.startProcesses(c.sites[0].Nodes...)
	c.bootstrapDirectory(cluster.SiteA)
	shell.runCommand("admin", "audit", "--wait")

	// The end of the audit means that the new site needs the other no longer.
	c.killProcesses(c.listSiteProcesses(cluster.SiteB)...)
	c.auditObjects(convergenceTimeout)
	c.startProcesses(c.listSiteProcesses(cluster.SiteB)...)
	c.populateCluster(4)
	c.requireNoViolations()
	c.waitUntilRedundant()
}

func TestRunbookRebuildDirectory(t *testing.T) {
	c := startCluster(t, clusterOptions{nodesPerSite: 7})
	shell := c.getShell()
	c.populateCluster(12)
	shell.convertAll()
	c.populateCluster(6)
	c.destroyProcesses(c.sites[1].Directory...)
	c.bootstrapDirectory(cluster.SiteB)
	// The stores forget their tombstones, so that only the new directory can supply them.
	c.killProcesses(c.sites[1].Nodes...)
	c.startProcesses(c.sites[1].Nodes...)
	c.populateCluster(6)
	c.verifyAllObjects()
	require.NotZero(t, shell.waitUntilHealthy().Sites[1].Volumes.Striped, "the stripes were adopted")
	c.waitUntilRedundant()
}

func TestRunbookRestoreBackup(t *testing.T) {
	c := startCluster(t, clusterOptions{nodesPerSite: 7, settings: []string{noCache}})
	shell, url := c.getShell(), c.sites[0].Nodes[0].URL
	backupPath, deletedPath, configPath := c.getFilePath("backup.gz"), c.getFilePath("deleted.txt"), c.GetConfigPath("b-directory-0")
	restore := []string{"directory", "restore", "--config", configPath, "--input", backupPath, "--deleted", deletedPath}
	c.populateCluster(12)
	knownToApplication, knownToStores := c.uploadObject(url, 1000), c.uploadObject(url, 1000)
	shell.runCommand("directory", "backup", "--config", configPath, "--output", backupPath)
	require.NoError(t, os.WriteFile(deletedPath, nil, 0o600))
	shell.requireRefusal("is running", restore...)

	// After the backup, its open volumes become stripes, and new volumes take uploads and deletes.
	shell.convertAll()
	c.deleteObject(url, knownToStores)
	c.populateCluster(12)
	_, deleted := history.SplitUploads(c.getEvents())
	for _, upload := range deleted {
		for _, site := range c.sites {
			waitUntil(t, "a store has the tombstone", func() error {
				if read := c.client.GetObject(site.Nodes[0].URL, upload); read.Reply.Status != http.StatusNotFound {
					return errors.New(read.String())
				}
				return nil
			})
		}
	}
	// No store hears of this delete, so only the application's list has it.
	require.NoError(t, os.WriteFile(deletedPath, []byte(knownToApplication.ID+"\n"), 0o600))
	c.client.Recorder.Record(newDeleteEvent(knownToApplication))
	c.destroyProcesses(slices.Concat(c.sites[0].Directory, c.sites[1].Directory)...)

	c.bootstrapDirectory(cluster.SiteA)
	stoppedNode := c.sites[0].Nodes[6]
	c.killProcesses(stoppedNode)
	shell.requireRefusal("store "+stoppedNode.Name, restore...)
	c.startProcesses(stoppedNode)
	waitUntil(t, "the restore succeeds", func() error {
		_, err := shell.tryCommand(restore...)
		return err
	})
	shell.requireRefusal("is in service", restore...)
	c.bootstrapDirectory(cluster.SiteB)

	c.killProcesses(c.listNodes()...)
	c.startProcesses(c.listNodes()...)
	c.populateCluster(6) // the checker reports an ID that is issued twice
	c.verifyAllObjects()
	c.waitUntilRedundant()
	c.requireLiveObjectsListed("a restored directory") // the killed gateways may have left duplicates of hedged uploads
}

// newDeleteEvent stands for a delete that the directories acknowledged in their last moment.
func newDeleteEvent(upload history.Event) history.Event {
	return history.Event{Kind: history.Delete, ID: upload.ID, Start: time.Now(), End: time.Now(), Reply: history.Reply{Status: http.StatusNoContent}}
}

func TestEveryRunbookNamesItsTest(t *testing.T) {
	sources := string(readFileContent(t, "runbooks_test.go")) + string(readFileContent(t, "rotation_test.go"))
	for _, section := range strings.Split(string(readFileContent(t, "../docs/operations.md")), "\n## ")[1:] {
		title, _, _ := strings.Cut(section, "\n")
		match := regexp.MustCompile("Test: `(\\w+)`").FindStringSubmatch(section)
		require.True(t, match != nil && strings.Contains(sources, "func "+match[1]+"("), "section %q names no existing test", title)
	}
}
