package admin

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// buildStatus converts the reports of two healthy sites of three nodes, after edit has changed them.
func buildStatus(edit func(a, b *protocol.SiteStatus)) (status Status) {
	var reports [2]protocol.SiteStatus
	for index := range reports {
		report := &reports[index]
		report.Directory.Imported, report.Link.Up, report.Volumes.Unsealed, report.LeaderAge = true, true, 4, time.Hour
		for _, name := range []string{"n0", "n1", "n2"} {
			report.Nodes = append(report.Nodes, protocol.NodeStatus{Node: cluster.Node{Name: name, Machine: name}, Usage: protocol.Usage{ShardCount: 1, FreeBytes: 100}})
		}
	}
	edit(&reports[0], &reports[1])
	for index, report := range reports {
		status.Sites[index] = convertSite(report)
		status.Sites[index].Name = cluster.Site(index).String()
	}
	status.Summary = summarizeStatus(status)
	return status
}

func markSilent(nodes []protocol.NodeStatus, health protocol.HealthStatus) {
	for index := range nodes {
		nodes[index].HealthStatus, nodes[index].HeartbeatAge = health, time.Minute
	}
}

func TestUploadsAreRefusedWithOneRespondingMachine(t *testing.T) {
	for silentCount, expected := range map[int]string{1: "limited", 2: "refused", 3: "refused"} {
		status := buildStatus(func(_, b *protocol.SiteStatus) {
			b.UploadProblem = "too few machines"
			markSilent(b.Nodes[:silentCount], protocol.HealthStatus{Health: cluster.Suspect})
		})
		assert.Equal(t, expected, status.Summary.Uploads.State, silentCount)
	}
}

func TestUploadsAreRefusedWithoutAnOpenVolumeOrADirectory(t *testing.T) {
	status := buildStatus(func(a, b *protocol.SiteStatus) { a.Volumes.Unsealed, b.Volumes.Unsealed = 0, 0 })
	require.Equal(t, "accepted", status.Summary.Uploads.State)
	status.Sites[1] = Site{Error: "no directory member answers"}
	require.Equal(t, "refused", summarizeStatus(status).Uploads.State)
}

func TestFreeSpaceOmitsFailedNodesAndDisks(t *testing.T) {
	status := buildStatus(func(a, b *protocol.SiteStatus) {
		a.Nodes[0].Disks = []protocol.DiskStatus{{HealthStatus: protocol.HealthStatus{Health: cluster.Down}, Usage: protocol.Usage{FreeBytes: 30}}}
		markSilent(b.Nodes, protocol.HealthStatus{Health: cluster.Suspect})
	})
	assert.EqualValues(t, 270, status.Sites[0].FreeBytes)
	assert.Zero(t, status.Sites[1].FreeBytes)
}

func TestRepairEndsWithTheLastShard(t *testing.T) {
	summary := buildStatus(func(a, _ *protocol.SiteStatus) {
		markSilent(a.Nodes[:2], protocol.HealthStatus{Health: cluster.Down, RepairDue: true})
		a.Nodes[0].ShardCount, a.Nodes[0].Node.Rack, a.Nodes[1].Node.Rack = 0, "r0", "r0"
	}).Summary
	assert.Equal(t, "has ended", summary.Unhealthy[0].describeRepair())
	assert.Equal(t, "has started", summary.Unhealthy[1].describeRepair())
	assert.Equal(t, "has started", summary.DeadRacks[0].describeRepair())
}

func TestLinkIsUnknownUntilANewLeaderHasHadTimeToConnect(t *testing.T) {
	for leaderAge, expected := range map[time.Duration]string{0: "down", time.Second: "unknown", time.Minute: "down"} {
		status := buildStatus(func(a, b *protocol.SiteStatus) { a.LeaderAge, b.Link.Up = leaderAge, false })
		assert.Equal(t, expected, status.Summary.Link.State, leaderAge)
	}
}

func TestDataNamesVolumesThatNeitherSiteCanRead(t *testing.T) {
	getDetail := func(count int64, ids ...cluster.VolumeID) string {
		return buildStatus(func(a, b *protocol.SiteStatus) {
			a.Volumes.Unreadable, a.UnreadableVolumes = 2, []cluster.VolumeID{1, 2}
			b.Volumes.Unreadable, b.UnreadableVolumes = count, ids
		}).Summary.Data.Detail
	}
	assert.Regexp(t, "^1 volume unreadable in both sites; site a: 2", getDetail(2, 2, 3))
	assert.Regexp(t, "^at least 1 volume unreadable in both sites", getDetail(9, 2, 3))
	assert.Regexp(t, "^some volumes may be unreadable in both sites", getDetail(9))
	assert.NotContains(t, getDetail(1, 3), "both sites")
}

func TestProcessesNamesALocalFailureDuringACut(t *testing.T) {
	status := buildStatus(func(a, _ *protocol.SiteStatus) {
		a.Link.Up = false
		markSilent(a.Nodes[:1], protocol.HealthStatus{Health: cluster.Down})
	})
	status.GatewayLinkDown, status.Sites[1] = true, Site{Name: "b", Error: "no directory member answers"}
	assert.Equal(t, Finding{"unhealthy", SeverityWarning, "n0 is down; site b cannot be reached from here"}, summarizeStatus(status).Processes)
}

func TestPageTablesFitATablet(t *testing.T) {
	page := openTab(t, startNodeOnLoopback(t)+"/status/#token="+adminToken)
	page.waitForText("no machine has room")
	for _, width := range []int64{667, 768, 1024, 1280} {
		page.runActions(chromedp.EmulateViewport(width, 1000))
		assert.Empty(t, page.evaluateScript(`[...document.querySelectorAll("td:last-child")].filter((cell) => {
			const { right, height } = cell.getBoundingClientRect();
			return right > innerWidth || height > 80;
		}).slice(0, 3).map((cell) => cell.innerText)`), "cells that are off the screen or too narrow at width %d", width)
	}
}
