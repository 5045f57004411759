package operations

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/transport/discovery"
	"github.com/mipic/haystore/test/faults"
	"github.com/mipic/haystore/test/harness"
)

// runUnderLoad sends requests to one gateway of each site during step.
func runUnderLoad(c *harness.Cluster, gatewayOfSiteA clusterfile.Process, step func()) {
	ctx, cancel := context.WithCancel(c.T.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer cancel()
	load.Go(func() {
		c.Client.RunLoad(ctx, history.Load{
			Sites: [][]string{{gatewayOfSiteA.URL}, {c.Sites[1].Nodes[0].URL}}, Seed: c.LastSeed.Add(1), RequestsPerSecond: 20, MaxLiveBytes: 16 << 20, RepeatedPercent: 20,
		})
	})
	c.WaitUntilUploaded(5)
	step()
	c.WaitUntilUploaded(5)
}

// delayResponses emulates the distance between the old and the new location.
func delayResponses(c *harness.Cluster, callers, servers []clusterfile.Process) {
	var addresses []string
	for _, server := range servers {
		address, err := c.GetRPCAddress(server.Name)
		require.NoError(c.T, err)
		addresses = append(addresses, address)
	}
	for _, caller := range callers {
		c.UpdatePlan(caller, func(plan *faults.Plan) { plan.DelayedReceives, plan.ReceiveDelay = addresses, harness.LinkRoundTrip })
	}
}

func waitUntilSiteBHasSaved(c *harness.Cluster, memberAddress string) {
	for _, member := range c.Sites[1].Directory {
		harness.WaitUntil(c.T, member.Name+" has saved "+memberAddress, func() error {
			saved, err := discovery.ReadSavedMembers(member.DataDirectory)
			if err == nil && !slices.Contains(saved.Sites[cluster.SiteA], memberAddress) {
				return fmt.Errorf("it has %v", saved.Sites[cluster.SiteA])
			}
			return err
		})
	}
}

func moveDirectoryMembers(c *harness.Cluster, shell harness.Shell) {
	firstPort := harness.ReservePorts(c.T)
	for index, member := range c.Sites[0].Directory {
		name, address := fmt.Sprint("successor-", index), fmt.Sprint("127.0.0.1:", firstPort+index)
		seed := shell.WaitUntilHealthy().Sites[0].Directory.Members[4].Address
		c.MayExit.Store(member.Name, true)
		shell.RunCommand("admin", "remove-member", member.Name)
		shell.RunCommand("admin", "add-member", name, address, "--only-site", "a")
		c.KillProcesses(member)
		shell.StartServer(c.GetFilePath(name+".log"), "directory", "--config", c.GetConfigPath(member.Name), "--name", fmt.Sprint("host-", index),
			"--set", "data_dir="+c.GetFilePath(name), "--set", "rpc_listen="+address, "--set", fmt.Sprint("http_listen=127.0.0.1:", firstPort+10+index),
			"--set", "directory_members="+seed)
		shell.WaitForStatus(name+" votes in the directory and in the name table", func(status admin.Status) bool {
			site := status.Sites[cluster.SiteA]
			return countMembers(status, cluster.SiteA, admin.MemberLeader, admin.MemberFollower) == 5 && site.Directory.Names != nil &&
				!slices.ContainsFunc(site.Warnings, func(warning admin.Warning) bool { return strings.Contains(warning.Text, "name table") })
		})
		if index == 0 { // the link's emulator admits only the addresses that a process of the local cluster has saved
			waitUntilSiteBHasSaved(c, address)
		}
	}
}

func TestRunbookMoveSite(t *testing.T) {
	const nodeCount = 3
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: nodeCount})
	c.PopulateCluster(6)
	harness.WaitUntil(t, "the bucket exists", func() error {
		_, err := c.NewS3Client(c.Sites[0].Nodes[0].URL, 1).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("photos")})
		return err
	})
	_, err := c.AddNodes(t.Context(), nodeCount)
	require.NoError(t, err)
	c.Sites = c.GetDescription().Sites
	oldNodes, newNodes := c.Sites[0].Nodes[:nodeCount], c.Sites[0].Nodes[nodeCount:]
	shell := c.GetShell()
	shell.Environment = []string{"HAYSTORE_URL=" + newNodes[0].URL, "HAYSTORE_TOKEN=" + c.GetDescription().AdminToken}
	shell.WaitForStatus("the new nodes have joined", func(status admin.Status) bool {
		return len(status.Sites[0].Nodes) == 2*nodeCount && status.Summary.Processes.State == "healthy"
	})

	oldProcesses := slices.Concat(oldNodes, c.Sites[0].Directory)
	delayResponses(c, oldProcesses, newNodes)
	delayResponses(c, newNodes, oldProcesses)
	firstIndex := len(c.GetEvents())
	runUnderLoad(c, oldNodes[0], func() {
		for _, flags := range [][]string{nil, {"--wait"}} {
			for _, node := range oldNodes {
				shell.RunCommand(append([]string{"admin", "drain", node.Name}, flags...)...)
			}
		}
		moveDirectoryMembers(c, shell)
	})
	runUnderLoad(c, newNodes[0], func() {
		for _, node := range oldNodes {
			shell.RunCommand("admin", "safe-to-restart", node.Name, "--wait")
			c.StopProcess(node.Name, syscall.SIGTERM)
			shell.RunCommand("admin", "remove-node", node.Name)
		}
	})
	c.RequireNoFailedRequests(firstIndex)
	c.DestroyProcesses(oldNodes...)
	c.Sites[0].Nodes = newNodes

	// No process has a current member of site a in its settings.
	shell.RunCommand("admin", "seal", "--all", "--wait")
	restarted := slices.Concat(c.ListNodes(), c.Sites[1].Directory)
	c.KillProcesses(restarted...)
	c.StartProcesses(restarted...)
	c.PopulateCluster(6)
	c.VerifyAllObjects()
	harness.WaitUntil(t, "the moved site has the bucket", func() error {
		_, err := c.NewS3Client(newNodes[0].URL, 1).HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: new("photos")})
		return err
	})
}
