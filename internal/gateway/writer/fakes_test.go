package writer_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/deletion"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/peerstats"
	"github.com/mipic/haystore/internal/replication"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/rpc/rpctest"
)

const storesPerSite = 8

// fixture is a real writer with real append streams, between fake stores and a fake directory.
type fixture struct {
	isOverloaded atomic.Bool
	t            *testing.T
	writer       *writer.Writer
	peers        *peerstats.Recorder
	stopWriter   func()
	nodes        [2][]cluster.Node
	stopNodes    map[string]func()

	mutex sync.Mutex
	// resumed is signalled when isStalled changes.
	resumed    *sync.Cond
	isStalled  map[string]bool
	volumes    map[cluster.VolumeID]cluster.Volume
	seals      map[cluster.VolumeID]cluster.Sequence
	tombstones map[cluster.NeedleKey]bool
	// holders lists the stores that have confirmed each needle.
	holders map[cluster.NeedleKey][]string
}

func startFixture(t *testing.T, config writer.Config, volumeBytes int64) *fixture {
	f := &fixture{
		t: t, peers: &peerstats.Recorder{}, stopNodes: map[string]func(){}, isStalled: map[string]bool{},
		volumes: map[cluster.VolumeID]cluster.Volume{}, seals: map[cluster.VolumeID]cluster.Sequence{},
		tombstones: map[cluster.NeedleKey]bool{}, holders: map[cluster.NeedleKey][]string{},
	}
	f.resumed = sync.NewCond(&f.mutex)
	testCluster, logger := rpctest.NewCluster(t), slog.New(slog.DiscardHandler)
	client := testCluster.NewClient(cluster.SiteA, identity.Node)
	var directories [2]*rpc.DirectoryClient
	for _, site := range []cluster.Site{cluster.SiteA, cluster.SiteB} {
		for index := range storesPerSite {
			node := cluster.Node{Name: fmt.Sprintf("%s%d", site, index), Process: cluster.NewRandomID[cluster.ProcessID]()}
			node.Endpoint, f.stopNodes[node.Name] = testCluster.StartServer(site, identity.Node, func(server *rpc.Server) {
				replication.RegisterHandlers(server, fakeStore{fixture: f, name: node.Name}, testCluster.NewClient(site, identity.Node), logger)
				rpc.Handle(server, rpc.Ping, func(context.Context, rpc.Empty) (rpc.Empty, error) {
					f.waitWhileStalled(node.Name)
					return rpc.Empty{}, nil
				})
			})
			f.nodes[site] = append(f.nodes[site], node)
		}
	}
	for _, site := range []cluster.Site{cluster.SiteA, cluster.SiteB} { // each directory reads the nodes of both sites
		endpoint, _ := testCluster.StartServer(site, identity.Directory, func(server *rpc.Server) { f.registerDirectory(server, site, volumeBytes) })
		directories[site] = rpc.NewDirectoryClient(client, site, []string{endpoint.Address})
	}
	link := remotesite.NewMonitor(directories[cluster.SiteB], logger)
	batcher := deletion.NewBatcher(directories[cluster.SiteA], link, logger)
	f.writer = writer.New(writer.Options{
		IsOverloaded: f.isOverloaded.Load,
		Config:       config, Node: f.nodes[cluster.SiteA][0], Store: fakeStore{fixture: f, name: "a0"}, Directory: directories[cluster.SiteA],
		Link: link, Deletion: batcher, Peers: f.peers, Logger: logger,
	})
	ctx, cancel := context.WithCancel(context.Background())
	var loops sync.WaitGroup
	for _, run := range []func(context.Context){link.Run, batcher.Run, f.writer.Run} {
		loops.Go(func() { run(ctx) })
	}
	f.stopWriter = func() {
		cancel()
		loops.Wait()
	}
	t.Cleanup(func() {
		f.stallStores()
		f.stopWriter()
	})
	return f
}

func (f *fixture) registerDirectory(server *rpc.Server, site cluster.Site, volumeBytes int64) {
	rpc.Handle(server, rpc.SampleNodes, func(_ context.Context, request rpc.SampleNodesRequest) (rpc.SampleNodesResponse, error) {
		return rpc.SampleNodesResponse{Nodes: f.nodes[site][:request.Count]}, nil
	})
	rpc.Handle(server, rpc.AllocateVolume, func(_ context.Context, request rpc.AllocateVolumeRequest) (rpc.AllocateVolumeResponse, error) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		response := rpc.AllocateVolumeResponse{MaxBytes: volumeBytes, Volume: cluster.Volume{ID: cluster.VolumeID(len(f.volumes) + 1), Salt: 7}}
		for site, nodes := range f.nodes {
			isAvoided := func(node cluster.Node) bool { return slices.Contains(request.Avoid[site], node.Name) }
			candidates := append(slices.DeleteFunc(slices.Clone(nodes), isAvoided), nodes...)
			for position, node := range candidates[:cluster.ReplicasPerSite] {
				response.Volume.Originals[site][position] = cluster.Original{Node: node.Name, Process: node.Process}
				response.Endpoints[site][position] = node.Endpoint
			}
		}
		f.volumes[response.Volume.ID] = response.Volume
		return response, nil
	})
	rpc.Handle(server, rpc.SealVolume, func(_ context.Context, request rpc.SealVolumeRequest) (rpc.Empty, error) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.seals[request.Volume] = *request.NeedleCount
		return rpc.Empty{}, nil
	})
	rpc.Handle(server, rpc.DeleteNeedles, func(_ context.Context, request rpc.DeleteNeedlesRequest) (rpc.DeleteNeedlesResponse, error) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for _, key := range request.Needles {
			f.tombstones[key] = true
		}
		return rpc.DeleteNeedlesResponse{}, nil
	})
}

// stallStores makes exactly the named stores stop answering.
func (f *fixture) stallStores(names ...string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clear(f.isStalled)
	for _, name := range names {
		f.isStalled[name] = true
	}
	f.resumed.Broadcast()
}

func (f *fixture) waitWhileStalled(name string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for f.isStalled[name] {
		f.resumed.Wait()
	}
}

// fakeStore implements only the append side of rpc.LocalStore.
type fakeStore struct {
	rpc.LocalStore
	*fixture
	name string
}

type fakeSink struct {
	records chan buffer.Ref
	closed  chan struct{}
	close   func()
}

func (s fakeSink) Append(records ...buffer.Ref) {
	for _, record := range records {
		s.records <- record
	}
}

func (s fakeSink) Close() { s.close() }

func (s fakeStore) OpenAppend(_ context.Context, request rpc.OpenAppendRequest, observe rpc.AppendObserver) (rpc.AppendSink, error) {
	sink := fakeSink{records: make(chan buffer.Ref, 1<<12), closed: make(chan struct{})}
	sink.close = sync.OnceFunc(func() { close(sink.closed) })
	go func() {
		for key := (cluster.NeedleKey{Volume: request.Volume}); ; key.Sequence++ {
			select {
			case <-sink.closed:
				return
			case record := <-sink.records:
				_, err := needle.VerifyRecord(record.Bytes, key, request.Salt)
				assert.NoError(s.t, err)
				record.Release()
			}
			s.waitWhileStalled(s.name)
			s.mutex.Lock()
			s.holders[key] = append(s.holders[key], s.name)
			s.mutex.Unlock()
			observe(key.Sequence+1, nil)
		}
	}()
	return sink, nil
}
