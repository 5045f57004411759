package directory_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/consensus/consensustest"
	"github.com/mipic/haystore/internal/directory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

const (
	waitTimeout = 60 * time.Second
	// minLinkDelay keeps round trips above 0, which means that none was measured.
	minLinkDelay = 100 * time.Microsecond
)

// virtualClock replaces the kernel's boot clock, which testing/synctest does not control.
var virtualClock = clock.Clock{ReadInstant: func() clock.Instant { return clock.Instant(time.Now().UnixNano()) }}

// testCluster is two real directories and their fake nodes, on a network in memory that suits testing/synctest.
// Calls between the directories pass through relays.
type testCluster struct {
	t       testing.TB
	network *rpctest.Cluster
	config  directory.Config
	sites   [2]*testSite
	isCut   atomic.Bool
	// linkDelay holds back each chunk in a relay, and relayedCount counts the relays' connections.
	linkDelay, relayedCount atomic.Int64

	// mutex guards the fake nodes' disks, because jobs and appends touch several.
	mutex sync.Mutex
	disks map[cluster.DiskID]map[cluster.ShardID]metadata.ShardReport
}

type testSite struct {
	// peerStandbysPath, unless empty, is that of the next bootstrap, which then declares no new cluster.
	peerStandbysPath string

	*testCluster
	// network issues the credentials of the site's generation.
	network *rpctest.Cluster
	site    cluster.Site
	members []*testMember
	nodes   []*fakeNode
	// relayAddresses reach the members from the other site.
	addresses, relayAddresses []string
	client                    *rpc.DirectoryClient
	rollbackErrors            rollbackErrorCounter
}

type testMember struct {
	options  directory.Options
	registry *prometheus.Registry
	listener net.Listener
	stop     func()
	// allowedErr is an error with which the member may end.
	allowedErr error
}

func newTestConfig() directory.Config {
	config := directory.DefaultConfig()
	config.Consensus = consensustest.NewConfig()
	config.SealDelay, config.RemovalDelay = units.Duration(500*time.Millisecond), 0
	config.Detector.DownAfter, config.Detector.RepairGrace = units.Duration(time.Second), units.Duration(time.Second)
	config.TrashRetention = 0
	config.WriteReplicasPerSite = cluster.ReplicasPerSite // openVolume and listHolders take four by position
	config.Detector.MassFailurePercent = 100
	return config
}

func (c *testCluster) openListener(address string) net.Listener {
	return c.network.Network.Listen(address)
}

// startCluster returns once both sites accept uploads, if they have nodes.
func startCluster(t testing.TB, config directory.Config, memberCount, nodeCount int) (siteA, siteB *testSite) {
	c := &testCluster{t: t, network: rpctest.NewMemoryCluster(t), config: config, disks: map[cluster.DiskID]map[cluster.ShardID]metadata.ShardReport{}}
	for site := range cluster.Site(2) {
		c.sites[site] = c.newSite(site, 0, memberCount)
	}
	for _, s := range c.sites {
		s.bootstrapDirectory()
		for range nodeCount {
			s.addNode()
		}
	}
	for _, s := range c.sites {
		s.awaitStatus("the site is ready", func(status protocol.SiteStatus) bool {
			inventoriedCount := 0
			for _, node := range status.Nodes {
				if node.Disks[0].Inventoried {
					inventoriedCount++
				}
			}
			return status.Link.Up && status.Directory.Imported && inventoriedCount == nodeCount
		})
		if config.MaxClusterVersion == 0 { // until then, commands lose their newest fields
			s.awaitNewestVersion()
		}
	}
	return c.sites[0], c.sites[1]
}

func (c *testCluster) newSite(site cluster.Site, generation cluster.SiteGeneration, memberCount int) *testSite {
	s := &testSite{testCluster: c, network: c.network.SelectGeneration(generation), site: site}
	for range memberCount {
		member := &testMember{listener: c.openListener("127.0.0.1:0")}
		address := member.listener.Addr().String()
		s.members, s.addresses, s.relayAddresses = append(s.members, member), append(s.addresses, address), append(s.relayAddresses, c.startRelay(address))
	}
	s.client = rpc.NewDirectoryClient(s.network.NewClient(site, cluster.NodeRole), site, s.addresses)
	return s
}

// startRelay forwards connections to target. One that carries bytes while the link is cut stays silent for good.
func (c *testCluster) startRelay(target string) string {
	listener := c.openListener("127.0.0.1:0")
	c.t.Cleanup(func() { _ = listener.Close() })
	forwardBytes := func(to, from net.Conn) {
		defer to.Close()
		chunk := make([]byte, 32<<10)
		for {
			count, err := from.Read(chunk)
			if c.isCut.Load() {
				_, _ = io.Copy(io.Discard, from)
				return
			}
			time.Sleep(max(time.Duration(c.linkDelay.Load()), minLinkDelay))
			if _, writeErr := to.Write(chunk[:count]); err != nil || writeErr != nil {
				return
			}
		}
	}
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			c.relayedCount.Add(1)
			if callee, err := c.network.Network.Dial(context.Background(), rpc.DialTarget{Address: target}); err != nil {
				_ = caller.Close()
			} else {
				go forwardBytes(callee, caller)
				go forwardBytes(caller, callee)
			}
		}
	}()
	return listener.Addr().String()
}

// bootstrapDirectory starts a new incarnation with empty disks.
func (s *testSite) bootstrapDirectory() {
	config := s.config
	for index := range s.members {
		config.MemberNames = append(config.MemberNames, fmt.Sprint("member-", index))
	}
	for index, member := range s.members {
		member.options = directory.Options{
			Config: config, FileSystem: vfs.OS{}, DataDirectory: s.t.TempDir(), Name: config.MemberNames[index], Clock: virtualClock,
			Endpoint: cluster.Endpoint{Site: s.site, Address: s.addresses[index]}, Members: s.addresses,
			Logger: slog.New(slog.NewTextHandler(&s.rollbackErrors, &slog.HandlerOptions{Level: slog.LevelError})),
		}
		require.NoError(s.t, directory.Bootstrap(member.options))
		if member.options.PeerStandbysPath = s.peerStandbysPath; s.peerStandbysPath != "" {
			require.NoError(s.t, directory.RecordBootstrapTime(vfs.OS{}, member.options.DataDirectory, time.Now()))
		}
		s.startMember(member)
	}
}

func (s *testSite) startMember(member *testMember) {
	member.registry = prometheus.NewRegistry()
	options, process := member.options, s.network.NewProcess(s.site, cluster.DirectoryRole)
	options.Client, options.Registerer = process.NewClient(s.site, cluster.DirectoryRole), member.registry
	options.PeerDirectory = rpc.NewDirectoryClient(options.Client, s.site.GetPeer(), s.sites[s.site.GetPeer()].relayAddresses)
	options.Directory = rpc.NewDirectoryClient(options.Client, s.site, s.addresses)
	running, err := directory.Open(options)
	require.NoError(s.t, err)
	if member.listener == nil {
		member.listener = s.openListener(options.Endpoint.Address)
	}
	stopServer := process.ServeListener(member.listener, s.site, cluster.DirectoryRole, func(server *rpc.Server) {
		running.RegisterHandlers(server)
		rpc.Handle(server, protocol.OpenTableSession, func(context.Context, protocol.TableSessionRequest) (unused protocol.TableSessionResponse, _ error) {
			return unused, nil // a restore checks that the name table is unused
		})
	})
	ctx, cancel := context.WithCancel(context.Background())
	exited := make(chan error, 1)
	go func() { exited <- running.Run(ctx) }()
	member.listener = nil
	member.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-exited; err != nil {
			assert.ErrorIs(s.t, err, member.allowedErr)
		}
		stopServer()
		assert.NoError(s.t, running.Close())
	})
	s.t.Cleanup(member.stop)
}

func (s *testSite) stopDirectory() {
	for _, member := range s.members {
		member.stop()
	}
}

func (s *testSite) findLeader() *testMember {
	name := s.getStatus().Directory.Name
	for _, member := range s.members {
		if member.options.Name == name {
			return member
		}
	}
	return nil
}

func callSite[Request, Response any](s *testSite, method protocol.Method[Request, Response], request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	return rpc.CallDirectory(ctx, s.client, method, request)
}

// mustCall retries what an election or a busy machine may refuse.
func mustCall[Request, Response any](s *testSite, method protocol.Method[Request, Response], request Request) (response Response) {
	s.t.Helper()
	var err error
	waittest.WaitUntil(s.t, method.Name+" is not refused", func() bool {
		response, err = callSite(s, method, request)
		return errcode.GetCode(err) != errcode.LinkDown && errcode.GetCode(err) != errcode.NoSpace
	})
	require.NoError(s.t, err)
	return response
}

// allocateOneVolume calls one member at a time. A hedge of rpc.CallDirectory would allocate a second volume after a slow sync.
func (s *testSite) allocateOneVolume(request protocol.AllocateVolumeRequest) (volume cluster.Volume) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	waittest.WaitUntil(s.t, "a member allocates a volume", func() bool {
		return slices.ContainsFunc(s.addresses, func(address string) bool {
			response, err := rpc.Call(ctx, s.client.Client, cluster.Endpoint{Site: s.site, Address: address}, protocol.AllocateVolume, request)
			volume = response.Volume
			return err == nil
		})
	})
	return volume
}

func (s *testSite) getStatus() protocol.SiteStatus {
	return mustCall(s, protocol.GetSiteStatus, protocol.SiteStatusRequest{})
}

func (s *testSite) awaitStatus(description string, isExpected func(protocol.SiteStatus) bool) {
	s.t.Helper()
	waittest.WaitUntil(s.t, description, func() bool { return isExpected(s.getStatus()) })
}

func (s *testSite) getVolume(id cluster.VolumeID) protocol.VolumeStatus {
	request := protocol.ListVolumesRequest{PageRequest: protocol.PageRequest{Start: id, Limit: 1}}
	volumes := mustCall(s, protocol.ListVolumes, request).Volumes
	require.Len(s.t, volumes, 1)
	require.Equal(s.t, id, volumes[0].Volume.ID)
	return volumes[0]
}

// awaitVolume waits for a stage with its nominal shards, all complete and on distinct running nodes, and for the
// removal of every other file of the volume in the site.
func (s *testSite) awaitVolume(id cluster.VolumeID, stage string) (volume protocol.VolumeStatus) {
	s.t.Helper()
	nominalCount := map[string]int{"replicated": cluster.ReplicasPerSite, "striped": cluster.NarrowFragments}[stage]
	waittest.WaitUntil(s.t, fmt.Sprintf("volume %s is %s in site %s", id, stage, s.site), func() bool {
		volume = s.getVolume(id)
		volume.Shards = slices.DeleteFunc(volume.Shards, func(stored protocol.ShardStatus) bool { return stored.Retired })
		files, machines := s.listFiles(id), map[string]bool{}
		for _, stored := range volume.Shards {
			file, exists := files[stored.Info.Shard]
			if exists && !stored.Open && !file.Damaged && (stage == "striped" || file.End >= volume.FinalLength) {
				machines[stored.Machine] = true
			}
		}
		return volume.Stage == stage && len(machines) == nominalCount && len(files) == nominalCount && len(volume.Shards) == nominalCount
	})
	return volume
}

func (s *testSite) runOperation(kind protocol.OperationKind) (operation protocol.Operation) {
	request := protocol.StartOperationRequest{ID: cluster.NewRandomID[protocol.OperationID](), Kind: kind}
	waittest.WaitUntil(s.t, string(kind)+" is finished", func() bool {
		operation = mustCall(s, protocol.StartOperation, request)
		return operation.Finished
	})
	return operation
}

func (s *testSite) deleteRange(volume cluster.VolumeID, start, end cluster.Sequence) {
	var request protocol.DeleteNeedlesRequest
	for sequence := start; sequence < end; sequence++ {
		request.Needles = append(request.Needles, cluster.NeedleKey{Volume: volume, Sequence: sequence})
	}
	mustCall(s, protocol.DeleteNeedles, request)
}
