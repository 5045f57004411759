package admin

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

const (
	writeToken = "write-token-0123456789"
	adminToken = "admin-token-0123456789"
	// injectedText stands for a path or an error message that tries to control a browser or a terminal.
	injectedText = "<img id=injected src=x onerror=alert(1)>\x1b[2J"
)

// startNode serves the API in site a, over one fake directory member per site.
func startNode(t *testing.T, register func(cluster.Site, *rpc.Server)) (url string) {
	return startNodeInCluster(t, rpctest.NewMemoryCluster(t), register)
}

// startNodeOnLoopback serves a large site to a browser.
func startNodeOnLoopback(t *testing.T) (url string) {
	return startNodeInCluster(t, rpctest.NewCluster(t), serveLargeSite)
}

func startNodeInCluster(t *testing.T, testCluster *rpctest.Cluster, register func(cluster.Site, *rpc.Server)) (url string) {
	newServer := httptest.NewUnstartedServer
	if testCluster.Network != nil {
		newServer = memoryHTTP.NewHTTPServer
	}
	server := newServer(newNodeHandler(testCluster, register))
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func newNodeHandler(testCluster *rpctest.Cluster, register func(cluster.Site, *rpc.Server)) http.Handler {
	client := testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
	startDirectory := func(site cluster.Site) *rpc.DirectoryClient {
		endpoint, _ := testCluster.StartServer(site, cluster.DirectoryRole, func(server *rpc.Server) { register(site, server) })
		return rpc.NewDirectoryClient(client, site, []string{endpoint.Address})
	}
	mux := http.NewServeMux()
	RegisterHandlers(mux, Options{
		NodeName: "a-node-0", Directory: startDirectory(cluster.SiteA), PeerDirectory: startDirectory(cluster.SiteB),
		GetLatestTime: time.Now, GetRemainingLifetime: new(objects.ExpiryClock).GetRemainingLifetime,
		Tokens: auth.NewTokens([]string{writeToken}, []string{adminToken}), Logger: slog.New(slog.DiscardHandler),
	})
	return mux
}

// memoryHTTP carries the requests to the nodes of memory clusters.
var memoryHTTP rpctest.Network

// newTestTransport reaches the nodes in memory and those on loopback. It keeps no connection, which could outlast a test.
func newTestTransport() *http.Transport {
	return &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if strings.HasPrefix(address, "127.") {
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		return memoryHTTP.Dial(ctx, rpc.DialTarget{Address: address})
	}}
}

func newClientWithTestTransport(description *clusterfile.Cluster) *Client {
	client := NewClient(description)
	client.http.Transport = newTestTransport()
	return client
}

func newTestClient(urls ...string) *Client {
	site := clusterfile.Site{Name: "a"}
	for _, url := range urls {
		site.Nodes = append(site.Nodes, clusterfile.Process{URL: url})
	}
	return newClientWithTestTransport(&clusterfile.Cluster{AdminToken: adminToken, Sites: []clusterfile.Site{site}})
}

// serveLargeSite describes a site of 500 nodes. In site b, a rack of 40 is down and one disk is slow.
func serveLargeSite(site cluster.Site, server *rpc.Server) {
	status := protocol.SiteStatus{
		Directory: protocol.MemberStatus{Leader: "member-0", Imported: true},
		Link:      protocol.LinkStatus{Up: true, RoundTrip: 21 * time.Millisecond},
		Volumes:   protocol.VolumeCounts{Unsealed: 900, Replicated: 20_000, Striped: 110_000},
	}
	for index := range 5 {
		status.Directory.Members = append(status.Directory.Members, protocol.DirectoryMember{Name: fmt.Sprint("member-", index), Voter: true, Live: true})
	}
	for index := range 500 {
		status.Nodes = append(status.Nodes, protocol.NodeStatus{
			Node:     cluster.Node{Name: fmt.Sprintf("%s-node-%d", site, index), Rack: fmt.Sprint("r", index/40)},
			Draining: index == 7, Usage: protocol.Usage{StoredBytes: 14 << 40, FreeBytes: 6 << 40},
			Traffic: protocol.TrafficReport{Interval: time.Second, Reads: uint32(100 + index*37%250), Uploads: 17, ReadP99: 12 * time.Millisecond},
		})
	}
	if site == cluster.SiteB {
		for index := 200; index < 240; index++ {
			node := &status.Nodes[index]
			node.HealthStatus, node.HeartbeatAge = protocol.HealthStatus{Health: cluster.Down, Evidence: "no heartbeat", HealthAge: time.Minute, RepairDelay: 9 * time.Minute}, time.Minute
		}
		status.Nodes[3].Disks = []protocol.DiskStatus{{Path: injectedText, HealthStatus: protocol.HealthStatus{Health: cluster.Suspect, Evidence: injectedText}}}
		status.Volumes.Degraded = 31_000
		status.Operations = []protocol.Operation{
			{Kind: protocol.OperationDrain, Subject: "b-node-7", TotalCount: 80, DoneCount: 67, Age: time.Hour},
			{Kind: protocol.OperationConvert, TotalCount: 5, DoneCount: 4, FailedCount: 1, Finished: true, Age: time.Minute, Problems: []string{"no machine has room"}},
		}
		status.Jobs = protocol.JobSummary{
			RunningCounts: map[string]int{"repair": 1}, BacklogCounts: map[string]int{"repair": 30_999}, LastFailure: injectedText, FailedCount: 1,
			Running: []protocol.JobStatus{{Volume: 1, Purpose: "repair", Age: time.Minute, DoneBytes: 3 << 30, TotalBytes: 8 << 30}},
		}
	}
	rpc.Handle(server, protocol.GetSiteStatus, func(context.Context, protocol.SiteStatusRequest) (protocol.SiteStatus, error) { return status, nil })
}
