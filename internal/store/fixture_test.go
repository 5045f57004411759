package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

const (
	testSalt    = 0x5a17
	testTimeout = 30 * time.Second
)

// fixture is a store in site A with a fake directory in each site.
type fixture struct {
	*Store
	t           testing.TB
	cluster     *rpctest.Cluster
	directories [2]*fakeDirectory
	options     Options
	// missingPaths are configured as disks too, but their directories are not created.
	missingPaths []string
	// memory is below the hook.
	memory   *vfs.Memory
	hook     atomic.Pointer[vfs.Hook]
	registry *prometheus.Registry
	stop     func()
}

// newFixture returns a fixture whose store is not started.
func newFixture(t testing.TB, diskPaths ...string) *fixture {
	f := &fixture{t: t, cluster: rpctest.NewCluster(t), memory: vfs.NewMemory()}
	client := f.cluster.NewClient(cluster.SiteA, cluster.NodeRole)
	var clients [2]*rpc.DirectoryClient
	for _, site := range []cluster.Site{cluster.SiteA, cluster.SiteB} {
		f.directories[site] = newFakeDirectory()
		endpoint, _ := f.cluster.StartServer(site, cluster.DirectoryRole, f.directories[site].registerHandlers)
		clients[site] = rpc.NewDirectoryClient(client, site, []string{endpoint.Address})
	}
	f.options = Options{
		Config: DefaultConfig(), DiskPaths: diskPaths, Directory: clients[cluster.SiteA], PeerDirectory: clients[cluster.SiteB],
		Logger: slog.New(slog.DiscardHandler),
	}
	f.options.Config.CacheSize = 0 // so that reads meet the injected faults
	return f
}

func startFixture(t testing.TB) *fixture {
	f := newFixture(t, "/disk")
	f.startStore()
	return f
}

// openStore opens a store as a new process would, on options.FS if that is set and otherwise on memory.
func (f *fixture) openStore() (*Store, error) {
	options := f.options
	for _, path := range options.DiskPaths {
		require.NoError(f.t, vfs.CreateDirectories(cmp.Or[vfs.FS](options.FS, f.memory), path))
	}
	options.DiskPaths = slices.Concat(options.DiskPaths, f.missingPaths)
	if options.FS == nil {
		options.FS = vfs.WithHook(f.memory, func(operation vfs.Operation) error {
			if hook := f.hook.Load(); hook != nil {
				return (*hook)(operation)
			}
			return nil
		})
	}
	f.registry = prometheus.NewRegistry()
	options.Registerer = f.registry
	options.Node = cluster.Node{Name: "node", Process: cluster.NewRandomID[cluster.ProcessID]()}
	return Open(options)
}

func (f *fixture) startStore() {
	opened, err := f.openStore()
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { opened.Run(ctx) })
	f.Store, f.stop = opened, sync.OnceFunc(func() {
		cancel()
		running.Wait()
		_ = opened.Close() // fails on a disk with injected errors
	})
	f.t.Cleanup(f.stop)
}

// restartAfterPowerLoss starts a new process on the synced state of the disks.
func (f *fixture) restartAfterPowerLoss() { f.restartOn(f.memory.CloneAfterPowerLoss(1, 0)) }

func (f *fixture) restartOn(memory *vfs.Memory) {
	f.stop()
	f.memory = memory
	f.startStore()
}

func (f *fixture) waitUntil(description string, isTrue func() bool) {
	f.t.Helper()
	waittest.WaitUntil(f.t, description, isTrue)
}

func (f *fixture) waitUntilReady() { f.waitUntil("the store is ready", f.IsReady) }

func (f *fixture) setHook(hook vfs.Hook) { f.hook.Store(&hook) }

// failOperations makes operations of one kind fail with EIO, on paths that contain pathPart.
func (f *fixture) failOperations(kind vfs.OperationKind, pathPart string) {
	f.setHook(func(operation vfs.Operation) error {
		if operation.Kind == kind && strings.Contains(operation.Path, pathPart) {
			return syscall.EIO
		}
		return nil
	})
}

// stall blocks operations until resume is called or the test ends.
type stall struct {
	blockedCount atomic.Int32
	resume       func()
}

// stallOperations blocks operations of one kind, on paths that contain pathPart. It also empties the page cache.
func (f *fixture) stallOperations(kind vfs.OperationKind, pathPart string) *stall {
	resumed := make(chan struct{})
	s := &stall{resume: sync.OnceFunc(func() { close(resumed) })}
	f.setHook(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpTryRead {
			return vfs.ErrWouldBlock
		}
		if operation.Kind == kind && strings.Contains(operation.Path, pathPart) {
			s.blockedCount.Add(1)
			select {
			case <-resumed:
			case <-f.t.Context().Done():
			}
		}
		return nil
	})
	return s
}

func (f *fixture) waitUntilBlocked(s *stall, count int) {
	f.waitUntil("the operations block", func() bool { return int(s.blockedCount.Load()) >= count })
}

// exchangeHeartbeat returns the request to which response was the reply.
func (f *fixture) exchangeHeartbeat(response protocol.HeartbeatResponse) protocol.HeartbeatRequest {
	var request protocol.HeartbeatRequest
	f.FillHeartbeat(&request)
	f.HandleHeartbeat(request, response)
	return request
}

func (f *fixture) getDiskReport() protocol.DiskReport {
	return f.exchangeHeartbeat(protocol.HeartbeatResponse{}).Disks[0]
}

func (f *fixture) awaitReport(id cluster.ShardID) metadata.ShardReport {
	f.waitUntil("the copy is reported", func() bool { return f.directories[0].findLastReport(id) != nil })
	return *f.directories[0].findLastReport(id)
}

// fetchInventory asks for the first disk's inventory.
func (f *fixture) fetchInventory() (inventory []metadata.ShardReport) {
	f.exchangeHeartbeat(protocol.HeartbeatResponse{InventoryNeeded: f.node.Disks[:1]})
	f.waitUntil("the inventory arrives", func() bool {
		for _, request := range f.directories[0].listReports() {
			if request.Inventory && request.Process == f.node.Process {
				inventory = request.Shards
				return true
			}
		}
		return false
	})
	return inventory
}

func (f *fixture) getCounter(name string) float64 {
	families, err := f.registry.Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	require.FailNow(f.t, "no such counter", name)
	return 0
}

func (f *fixture) listFiles(path string) []string {
	names, err := f.memory.ListDirectory(path)
	require.NoError(f.t, err)
	return names
}

// buildRecord returns a record of about 1 to 200 KB that depends only on key.
func buildRecord(key cluster.NeedleKey) []byte {
	seed := uint64(key.Volume)<<32 | uint64(key.Sequence)
	return needletest.BuildRecord(key, testSalt, needletest.GenerateContent(seed, 1000+int(key.Sequence%3)*100_000))
}

func newReadRequest(id cluster.VolumeID, sequence cluster.Sequence) protocol.ReadRequest {
	key := cluster.NeedleKey{Volume: id, Sequence: sequence}
	return protocol.ReadRequest{Needle: key, Length: len(buildRecord(key))}
}

// readNeedle reads a whole record, and checks its bytes if it returns nil. It repeats a read that has no lease.
func (f *fixture) readNeedle(id cluster.VolumeID, sequence cluster.Sequence) (err error) {
	f.waitUntil("the volume is leased", func() bool {
		err = f.readNeedleOnce(id, sequence)
		return errcode.GetCode(err) != errcode.NoLease
	})
	return err
}

func (f *fixture) readNeedleOnce(id cluster.VolumeID, sequence cluster.Sequence) error {
	request := newReadRequest(id, sequence)
	data, err := f.ReadNeedle(f.t.Context(), request)
	if err == nil {
		require.Equal(f.t, buildRecord(request.Needle), data.Bytes)
		data.Release()
	}
	return err
}

// writeReplica is the writer's side of one shard.
type writeReplica struct {
	protocol.AppendSink
	fixture   *fixture
	request   protocol.OpenAppendRequest
	sentCount cluster.Sequence

	durableCount atomic.Uint32
	failure      atomic.Pointer[error]
}

// assignWriteReplica does what the directory does: it names a shard on the first disk, in the current process.
func (f *fixture) assignWriteReplica(id cluster.VolumeID) *writeReplica {
	assigned := cluster.WriteReplica{Shard: cluster.NewRandomID[cluster.ShardID](), Disk: f.disks[0].ID, Process: f.node.Process}
	return &writeReplica{fixture: f, request: protocol.OpenAppendRequest{Volume: id, Salt: testSalt, WriteReplica: assigned}}
}

// createWriteReplica returns an open shard with needleCount durable needles.
func (f *fixture) createWriteReplica(id cluster.VolumeID, needleCount int) *writeReplica {
	o := f.assignWriteReplica(id)
	require.NoError(f.t, o.openSink(f.t.Context()))
	o.sendRecords(needleCount)
	require.NoError(f.t, o.awaitOutcome())
	return o
}

func (r *writeReplica) openSink(ctx context.Context) (err error) {
	r.AppendSink, err = r.fixture.OpenAppend(ctx, r.request, func(durableCount cluster.Sequence, err error) {
		if err != nil {
			r.failure.Store(&err)
		} else {
			r.durableCount.Store(uint32(durableCount))
		}
	})
	return err
}

func (r *writeReplica) sendRecords(count int) {
	for range count {
		r.sendBytes(buildRecord(cluster.NeedleKey{Volume: r.request.Volume, Sequence: r.sentCount}))
	}
}

func (r *writeReplica) sendBytes(record []byte) {
	r.Append(buffer.Ref{Bytes: record})
	r.sentCount++
}

// awaitOutcome waits until every sent record is acknowledged or the sink has failed.
func (r *writeReplica) awaitOutcome() error {
	r.fixture.waitUntil("the appends end", func() bool { return r.failure.Load() != nil || r.getDurableCount() == r.sentCount })
	if failure := r.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (r *writeReplica) getDurableCount() cluster.Sequence {
	return cluster.Sequence(r.durableCount.Load())
}

// closeAndAwaitReport returns the report of the closed shard.
func (r *writeReplica) closeAndAwaitReport() metadata.ShardReport {
	r.Close()
	return r.fixture.awaitReport(r.request.WriteReplica.Shard)
}

func (r *writeReplica) fenceShard() protocol.FenceResponse {
	response, err := r.fixture.fenceShard(r.fixture.t.Context(), protocol.FenceRequest{Volume: r.request.Volume, WriteReplica: r.request.WriteReplica})
	require.NoError(r.fixture.t, err)
	return response
}

func (r *writeReplica) getRemovalOrder() metadata.ShardAddress {
	return metadata.ShardAddress{Disk: r.request.WriteReplica.Disk, Volume: r.request.Volume, Shard: r.request.WriteReplica.Shard}
}

func (r *writeReplica) getPath(suffix string) string {
	return "/disk/volumes/" + volume.Name{Volume: r.request.Volume, Shard: r.request.WriteReplica.Shard}.String() + suffix
}

// beginReplica starts a replica on disk with the needles below needleCount, except the dropped one.
func (f *fixture) beginReplica(disk *Disk, id cluster.VolumeID, needleCount, dropped cluster.Sequence) (*Build, metadata.ShardAddress) {
	info := cluster.ShardInfo{Volume: id, Shard: cluster.NewRandomID[cluster.ShardID](), Salt: testSalt, Generation: 1}
	build, err := f.BeginBuild(f.t.Context(), disk.ID, info, 1<<20, nil)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = build.Abort() })
	offsets := index.NewBuilder(0)
	for sequence := range needleCount {
		var record []byte
		if sequence != dropped {
			record = buildRecord(cluster.NeedleKey{Volume: id, Sequence: sequence})
		}
		_, err := build.Write(record)
		require.NoError(f.t, errors.Join(err, offsets.Append(int64(len(record)))))
	}
	build.SetIndexes(offsets.Finish())
	return build, metadata.ShardAddress{Disk: disk.ID, Volume: id, Shard: info.Shard}
}
