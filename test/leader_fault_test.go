package test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/faults"
	"github.com/mipic/haystore/test/harness"
)

var leaderFaults = []struct {
	name   string
	inject func(c *harness.Cluster, leader clusterfile.Process)
}{
	{"killed", func(c *harness.Cluster, leader clusterfile.Process) { c.KillProcesses(leader) }},
	{"paused", func(c *harness.Cluster, leader clusterfile.Process) {
		require.NoError(c.T, c.SignalProcess(leader.Name, syscall.SIGSTOP))
	}},
	{"cut_from_members", func(c *harness.Cluster, leader clusterfile.Process) {
		c.SeparateProcess(leader, c.Sites[0].Directory...)
	}},
	{"cut_from_nodes", func(c *harness.Cluster, leader clusterfile.Process) { c.SeparateProcess(leader, c.Sites[0].Nodes...) }},
	{"cut_from_other_site", func(c *harness.Cluster, leader clusterfile.Process) {
		c.SeparateProcess(leader, c.ListSiteProcesses(cluster.SiteB)...)
	}},
	{"cut_from_other_leader", func(c *harness.Cluster, leader clusterfile.Process) {
		c.SeparateProcess(leader, findLeader(c, cluster.SiteB))
	}},
	{"unreachable_from_other_site", func(c *harness.Cluster, leader clusterfile.Process) {
		blockConnections(c, leader, c.ListSiteProcesses(cluster.SiteB))
	}},
	{"cut_from_most_nodes", func(c *harness.Cluster, leader clusterfile.Process) {
		c.SeparateProcess(leader, c.Sites[0].Nodes[:2]...)
	}},
	{"unreachable_from_nodes", func(c *harness.Cluster, leader clusterfile.Process) {
		blockConnections(c, leader, c.Sites[0].Nodes)
	}},
}

// blockConnections leaves the connections that server opens intact.
func blockConnections(c *harness.Cluster, server clusterfile.Process, clients []clusterfile.Process) {
	address, err := c.GetRPCAddress(server.Name)
	require.NoError(c.T, err)
	for _, client := range clients {
		c.UpdatePlan(client, func(plan *faults.Plan) { plan.BlockedSends = []string{address} })
	}
}

func findLeader(c *harness.Cluster, site cluster.Site) clusterfile.Process {
	name := c.GetShell().WaitForStatus("the site has a leader", func(status admin.Status) bool { return status.Sites[site].Directory.Leader != "" }).Sites[site].Directory.Leader
	members := c.Sites[site].Directory
	return members[slices.IndexFunc(members, func(member clusterfile.Process) bool { return member.Name == name })]
}

// measureWriteOutage returns the time from a fault of site a's leader, which is never healed, until each site has
// acknowledged a delete and its gateway's first clip, which needs a new volume.
func measureWriteOutage(t testing.TB, inject func(*harness.Cluster, clusterfile.Process)) time.Duration {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 3})
	upload := c.UploadObject(c.Sites[0].Nodes[0].URL, 1000)
	inject(c, findLeader(c, cluster.SiteA))
	startedAt := time.Now()
	time.Sleep(200 * time.Millisecond) // every process has loaded its plan of faults by then
	for _, site := range c.Sites {
		c.DeleteObject(site.Nodes[0].URL, upload)
		c.UploadObject(site.Nodes[0].URL, 2<<20)
	}
	return time.Since(startedAt)
}

func TestWritesResumeWhenTheLeaderIsPartlyCutOff(t *testing.T) {
	t.Parallel()
	for _, fault := range leaderFaults[3:] {
		t.Run(fault.name, func(t *testing.T) { t.Log(measureWriteOutage(t, fault.inject)) })
	}
}

// The goal is 5 s.
func BenchmarkWriteOutageAfterLeaderFault(b *testing.B) {
	for _, fault := range leaderFaults {
		b.Run(fault.name, func(b *testing.B) { b.ReportMetric(measureWriteOutage(b, fault.inject).Seconds(), "outage-s") })
	}
}
