package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestSummary(t *testing.T) {
	for expected, change := range map[string]func(*Status){
		"accepted safe up healthy":          func(*Status) {},
		"accepted unknown up healthy":       func(s *Status) { s.Sites[0].Volumes.IsCounting = true },
		"accepted degraded up healthy":      func(s *Status) { s.Sites[1].Volumes = Volumes{Degraded: 1, IsCounting: true} },
		"accepted at risk up healthy":       func(s *Status) { s.Sites[0].Volumes.Degraded, s.Sites[1].Volumes.AtRisk = 9, 1 },
		"accepted unreadable up healthy":    func(s *Status) { s.Sites[0].Volumes = Volumes{AtRisk: 9, Unreadable: 1} },
		"accepted safe up unhealthy":        func(s *Status) { s.Sites[0].Directory.Members = []Member{{State: MemberUnreachable}} },
		"limited safe up healthy":           func(s *Status) { s.Sites[1].UploadProblem = "no space" },
		"limited unknown up healthy":        func(s *Status) { s.Sites[1].Directory.Imported, s.Sites[1].UploadProblem = false, "not imported" },
		"limited unknown unknown unhealthy": func(s *Status) { s.Sites[0].Link.Up, s.Sites[1] = false, Site{Error: "no leader"} },
		"refused unknown down unknown": func(s *Status) {
			s.GatewayLinkDown, s.Sites[0].Link.Up, s.Sites[1] = true, false, Site{Error: "no answer"}
		},
		"refused safe up healthy":         func(s *Status) { s.GatewayLinkDown, s.GatewayOutage = true, "only this gateway is cut off" },
		"refused unreadable up healthy":   func(s *Status) { s.GatewayOutage, s.Sites[1].Volumes.Unreadable = "no node answers", 1 },
		"accepted incomplete up healthy":  func(s *Status) { s.Sites[0].Volumes = Volumes{Incomplete: 1, AtRisk: 1} },
		"accepted unconfirmed up healthy": func(s *Status) { s.Sites[0].Volumes.Unconfirmed = 1 },
	} {
		site := Site{Directory: Directory{Imported: true}, Link: Link{Up: true}, Volumes: Volumes{Unsealed: 1}}
		status := Status{Sites: [2]Site{site, site}}
		change(&status)
		summary := summarizeStatus(status)
		assert.Equal(t, expected, strings.Join([]string{summary.Uploads.State, summary.Data.State, summary.Link.State, summary.Processes.State}, " "))
	}
}

func TestTextOfThousandNodesFitsOneScreen(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		status, err := newTestClient(startNode(t, serveLargeSite)).GetStatus(t.Context())
		require.NoError(t, err)
		var text strings.Builder
		require.NoError(t, status.WriteText(&text))
		t.Log("\n" + text.String())
		require.LessOrEqual(t, strings.Count(text.String(), "\n"), 40)
		require.NotContains(t, text.String(), "\x1b")
		for _, expected := range []string{"DEGRADED", "40 down", "30999 repair", "b-node-200", "no heartbeat", "and 30 more", "rack r5 of site b is down, and its repair starts in 9m", "67 of 80 shards"} {
			require.Contains(t, text.String(), expected)
		}
		require.EqualValues(t, 460*17, status.Sites[1].Traffic.UploadsPerSecond, "the last reports of silent nodes do not count")
	})
}

func TestRackIsNamedWhileAMassFailureKeepsItsNodesSuspect(t *testing.T) {
	newNode := func(rack string, health cluster.Health) Node {
		return Node{Rack: rack, HealthStatus: HealthStatus{Health: health.String()}}
	}
	racks := listDeadRacks([2]Site{{Name: "a", MassFailure: true, Nodes: []Node{
		newNode("r0", cluster.Suspect), newNode("r0", cluster.Suspect), newNode("r1", cluster.Suspect), newNode("r1", cluster.Healthy),
	}}})
	require.Len(t, racks, 1)
	require.Equal(t, "rack r0", racks[0].Name)
}
