package services

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

const (
	testVolume      cluster.VolumeID = 0x1234
	testSalt                         = 0xfeed
	diskPath                         = "/disk"
	volumesPath                      = "/disk/volumes"
	superblockBytes                  = 4096
)

// testCluster is real stores on simulated disks, which hold one volume, and a fake directory for each site.
type testCluster struct {
	// width is that of new stripes. Zero means cluster.NarrowWidth.
	width   int
	clock   clock.Clock
	t       *testing.T
	rpc     *rpctest.Cluster
	config  Config
	maxIOPS int
	// budget, if set, is shared by all nodes.
	budget      *memory.Budget
	directories [2]cluster.Endpoint
	// caller acts as site A's directory, and gateway as one of its nodes.
	caller, gateway *rpc.Client
	// records is the volume as it was written.
	records [][]byte
	// grantedLinkBytes counts what the directories have granted to resync jobs.
	grantedLinkBytes atomic.Int64

	mutex      sync.Mutex
	nodes      []*testNode
	tombstones *roaring.Bitmap
	version    uint64
	changed    chan struct{}
	isLeasing  bool
}

func newTestCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := &testCluster{t: t, rpc: rpctest.NewCluster(t), config: DefaultConfig(), tombstones: roaring.New(), changed: make(chan struct{}), isLeasing: true}
	c.config.DecodeHedgeDelay = units.Duration(time.Hour)
	c.caller, c.gateway = c.rpc.NewClient(cluster.SiteA, cluster.DirectoryRole), c.rpc.NewClient(cluster.SiteA, cluster.NodeRole)
	for site := range c.directories {
		c.directories[site], _ = c.rpc.StartServer(cluster.Site(site), cluster.DirectoryRole, func(server *rpc.Server) {
			c.registerDirectory(server, cluster.Site(site))
		})
	}
	return c
}

func (c *testCluster) registerDirectory(server *rpc.Server, site cluster.Site) {
	sentVersions := map[uint64]uint64{}
	rpc.Handle(server, protocol.AcquireLinkBytes, c.grantLinkBytes)
	rpc.Handle(server, protocol.ReportShards, func(context.Context, protocol.ReportShardsRequest) (protocol.Empty, error) {
		return protocol.Empty{}, nil
	})
	rpc.Handle(server, protocol.RenewLease, func(_ context.Context, request protocol.RenewLeaseRequest) (protocol.RenewLeaseResponse, error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !c.isLeasing {
			return protocol.RenewLeaseResponse{}, errcode.Errorf(errcode.Unavailable, "no quorum")
		}
		sentVersions[request.Session] = c.version
		bitmap, err := c.tombstones.ToBytes()
		update := protocol.TombstoneUpdate{Volume: testVolume, Cursor: metadata.Cursor{Incarnation: 1, Version: c.version}, Bitmap: bitmap}
		return protocol.RenewLeaseResponse{Granted: true, Updates: []protocol.TombstoneUpdate{update}}, err
	})
	rpc.Handle(server, protocol.AwaitTombstones, func(ctx context.Context, request protocol.AwaitTombstonesRequest) (protocol.AwaitTombstonesResponse, error) {
		c.mutex.Lock()
		isCurrent, changed := sentVersions[request.Session] == c.version, c.changed
		c.mutex.Unlock()
		if isCurrent {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
		return protocol.AwaitTombstonesResponse{Changed: true}, nil
	})
	rpc.Handle(server, protocol.LookupNeedle, func(context.Context, cluster.NeedleKey) (response protocol.LookupNeedleResponse, _ error) {
		for _, holder := range c.listHolders() {
			if holder.endpoint.Site == site {
				response.Nodes = append(response.Nodes, metadata.NodeRecord{Node: holder.store.GetNode()})
			}
		}
		return response, nil
	})
}

// deleteNeedles returns once every running holder has the tombstones.
func (c *testCluster) deleteNeedles(sequences ...uint32) {
	c.mutex.Lock()
	c.tombstones.AddMany(sequences)
	c.version++
	close(c.changed)
	c.changed = make(chan struct{})
	c.mutex.Unlock()
	for _, holder := range c.listHolders() {
		waittest.WaitUntil(c.t, "the store has the tombstone", func() bool { return holder.isStopped.Load() || holder.store.IsDeleted(getKey(int(sequences[0]))) })
	}
}

// listHolders includes the stopped ones, as a directory does until it has replaced their shards.
func (c *testCluster) listHolders() []*testNode {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return len(n.store.ListShards(testVolume)) == 0 })
}

type testNode struct {
	t         *testing.T
	memory    *vfs.Memory
	hook      atomic.Pointer[vfs.Hook]
	endpoint  cluster.Endpoint
	store     *store.Store
	services  *Services
	registry  *prometheus.Registry
	stop      func()
	isStopped atomic.Bool
	// caller acts as the directory of the node's site.
	caller *rpc.Client
}

func (c *testCluster) addNodes(site cluster.Site, count int) (nodes []*testNode) {
	for range count {
		nodes = append(nodes, c.startNode(site, vfs.NewMemory()))
	}
	return nodes
}

func (c *testCluster) startNode(site cluster.Site, memory *vfs.Memory) *testNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	n := &testNode{t: c.t, memory: memory, registry: prometheus.NewRegistry(), endpoint: cluster.Endpoint{Site: site, Address: listener.Addr().String()}}
	n.caller = c.rpc.NewClient(site, cluster.DirectoryRole)
	client, logger := c.rpc.NewClient(site, cluster.NodeRole), slog.New(slog.DiscardHandler)
	directory := rpc.NewDirectoryClient(client, site, []string{c.directories[site].Address})
	peerDirectory := rpc.NewDirectoryClient(client, site.GetPeer(), []string{c.directories[site.GetPeer()].Address})
	require.NoError(c.t, vfs.CreateDirectories(memory, diskPath))
	storeConfig := store.DefaultConfig()
	storeConfig.CacheSize = 0 // so that reads meet the injected faults
	storeConfig.Background.MaxIOPS = c.maxIOPS
	n.store, err = store.Open(store.Options{
		Config: storeConfig, FS: vfs.WithHook(memory, n.runHook), DiskPaths: []string{diskPath},
		Node:      cluster.Node{Name: n.endpoint.Address, Process: cluster.NewRandomID[cluster.ProcessID](), Endpoint: n.endpoint},
		Directory: directory, PeerDirectory: peerDirectory, Logger: logger, Registerer: prometheus.NewRegistry(),
	})
	require.NoError(c.t, err)
	n.services = New(Options{
		Clock: c.clock, Config: c.config, Memory: c.budget, Store: n.store, Client: client, Directory: directory, PeerDirectory: peerDirectory,
		Logger: logger, Registerer: n.registry,
	})
	stopServer := c.rpc.ServeListener(listener, site, cluster.NodeRole, func(server *rpc.Server) {
		n.store.RegisterHandlers(server)
		n.services.RegisterHandlers(server)
	})
	ctx, cancel := context.WithCancel(context.Background())
	var loops sync.WaitGroup
	loops.Go(func() { n.store.Run(ctx) })
	loops.Go(func() { n.services.Scrubber.Run(ctx) })
	n.stop = sync.OnceFunc(func() {
		n.isStopped.Store(true)
		cancel()
		stopServer()
		loops.Wait()
		_ = n.store.Close() // a test may have broken the disk
	})
	c.t.Cleanup(n.stop)
	require.NoError(c.t, n.getDisk().AwaitMount(c.t.Context()))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes = append(c.nodes, n)
	return n
}

// restartNode replaces a node by a new process on the same disk.
func (c *testCluster) restartNode(old *testNode) *testNode {
	c.destroyNode(old)
	return c.startNode(old.endpoint.Site, old.memory)
}

// destroyNode stops a node and makes the directory forget it.
func (c *testCluster) destroyNode(lost *testNode) {
	lost.stop()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes = slices.DeleteFunc(c.nodes, func(n *testNode) bool { return n == lost })
}

// newPausedEndpoint returns an address that accepts connections and never answers.
func (c *testCluster) newPausedEndpoint() cluster.Endpoint {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = listener.Close() })
	return cluster.Endpoint{Address: listener.Addr().String()}
}

// setHook applies hook to the operations on the node's shards. Nil removes it.
func (n *testNode) setHook(hook vfs.Hook) { n.hook.Store(&hook) }

func (n *testNode) runHook(operation vfs.Operation) error {
	if hook := n.hook.Load(); hook != nil && *hook != nil && (operation.Path == volumesPath || filepath.Dir(operation.Path) == volumesPath) {
		return (*hook)(operation)
	}
	return nil
}

// hangDisk blocks the operations of one kind until resume is called or the test ends. hung closes at the first.
func (n *testNode) hangDisk(kind vfs.OperationKind) (hung <-chan struct{}, resume func()) {
	reached, resumed := make(chan struct{}), make(chan struct{})
	markReached := sync.OnceFunc(func() { close(reached) })
	n.setHook(func(operation vfs.Operation) error {
		if operation.Kind == kind {
			markReached()
			<-resumed
		}
		return nil
	})
	resume = sync.OnceFunc(func() { close(resumed) })
	n.t.Cleanup(resume)
	return reached, resume
}

func (n *testNode) getDisk() *store.Disk { return n.store.ListDisks()[0] }

// getShard returns the node's only shard.
func (n *testNode) getShard() *store.Shard {
	shards := n.store.ListShards(testVolume)
	require.Len(n.t, shards, 1)
	return shards[0]
}

func (n *testNode) listFiles() []string {
	names, err := n.memory.ListDirectory(volumesPath)
	require.NoError(n.t, err)
	return names
}

func (n *testNode) getPath(suffix string) string {
	return filepath.Join(volumesPath, volume.Name{Volume: testVolume, Shard: n.getShard().GetInfo().Shard}.String()+suffix)
}

// readArea returns the record area of the node's only shard, as it is on the disk.
func (n *testNode) readArea() []byte {
	contents, err := vfs.ReadFile(n.memory, n.getPath(volume.DataSuffix))
	require.NoError(n.t, err)
	return contents[superblockBytes:][:n.getShard().GetState().AreaBytes]
}

func (n *testNode) flipFileByte(path string, offset int64) {
	file, err := n.memory.Open(path, vfs.ReadWrite)
	require.NoError(n.t, err)
	defer file.Close()
	var value [1]byte
	_, err = file.ReadAt(value[:], offset)
	require.NoError(n.t, err)
	require.NoError(n.t, file.WriteAt(offset, []byte{^value[0]}))
	require.NoError(n.t, file.Sync())
}

func (n *testNode) flipAreaByte(offset int64) {
	n.flipFileByte(n.getPath(volume.DataSuffix), superblockBytes+offset)
}

// readRecords returns the record area without the padding between records.
func (n *testNode) readRecords() (records []byte) {
	area := n.readArea()
	for _, extent := range n.getShard().GetIndex().IterateFrom(0) {
		records = append(records, area[extent.Offset:extent.End()]...)
	}
	return records
}

// corruptNeedle flips the first byte of a needle's content.
func (n *testNode) corruptNeedle(sequence int) {
	extent, _ := n.getShard().GetIndex().Locate(cluster.Sequence(sequence))
	require.Positive(n.t, extent.Length)
	n.flipAreaByte(extent.Offset + 48)
}

// removeShard removes a shard as the directory does.
func (n *testNode) removeShard(id cluster.ShardID) {
	shard := metadata.ShardAddress{Disk: n.getDisk().ID, Volume: testVolume, Shard: id}
	waittest.WaitUntil(n.t, "the copy is removed", func() bool {
		inspection, err := rpc.Call(n.t.Context(), n.caller, n.endpoint, protocol.InspectShard, protocol.InspectShardRequest{Shard: shard, IsCandidate: true})
		if err == nil {
			_, err = rpc.Call(n.t.Context(), n.caller, n.endpoint, protocol.RemoveShard, protocol.RemoveShardRequest{Shard: shard, Permit: inspection.Permit})
		}
		return err == nil
	})
}

func getKey(sequence int) cluster.NeedleKey {
	return cluster.NeedleKey{Volume: testVolume, Sequence: cluster.Sequence(sequence)}
}

// readCounter sums the series of a counter that have no label or the given value.
func (n *testNode) readCounter(name, labelValue string) (total int) {
	families, err := n.registry.Gather()
	require.NoError(n.t, err)
	for _, family := range families {
		for _, series := range family.GetMetric() {
			if labels := series.GetLabel(); family.GetName() == name && (len(labels) == 0 || labels[0].GetValue() == labelValue) {
				total += int(series.GetCounter().GetValue())
			}
		}
	}
	return total
}
