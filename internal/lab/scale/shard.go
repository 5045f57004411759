package scale

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	dispatchPeriod = 2 * time.Millisecond
	// saveInterval is the greatest age of the cursor that a killed store has on disk, while tombstones arrive.
	saveInterval = 10 * time.Second
)

type shardOptions struct {
	index, count  int
	startUnix     int64
	deletingSites string
	volumeRate    float64
	memberURLs    []string
	outputPath    string
}

// shard simulates consecutive nodes of one site.
type shard struct {
	model      model
	options    shardOptions
	config     node.ProcessConfig
	rpcOptions rpc.Options
	site       cluster.Site
	firstNode  int
	shards     [][]shardRef // by disk
	// directory is the shard's own client, for calls that belong to no simulated node.
	directory *rpc.DirectoryClient
	recorder  recorder

	// nodes is empty while they are stopped. savedCursor is read only then.
	nodes, prepared []*simulatedNode
	savedCursor     metadata.Cursor
	cancelNodes     context.CancelFunc
	running         sync.WaitGroup
}

func newShard(m model, config node.ProcessConfig, options shardOptions) (*shard, error) {
	if options.index < 0 || options.index >= options.count || options.count > m.NodeCount {
		return nil, fmt.Errorf("--shard is %d and --shard-count %d, expected 0 <= shard < count <= %d", options.index, options.count, m.NodeCount)
	}
	rpcOptions, err := config.LoadRPCOptions()
	if err != nil {
		return nil, err
	}
	if m.NodeAddress, err = startNodeServer(rpcOptions, config.DirectoryMembers[0]); err != nil {
		return nil, err
	}
	s := &shard{
		model: m, options: options, config: config, rpcOptions: rpcOptions, site: rpcOptions.Credentials.Identity.Site,
		firstNode: options.index * m.NodeCount / options.count, cancelNodes: func() {},
	}
	endNode := (options.index + 1) * m.NodeCount / options.count
	s.shards = m.listDiskShards(s.site, s.firstNode*m.DisksPerNode, endNode*m.DisksPerNode)
	s.directory = rpc.NewDirectoryClient(rpc.NewClient(rpcOptions), s.site, config.DirectoryMembers)
	return s, nil
}

func (s *shard) countNodes() int { return len(s.shards) / s.model.DisksPerNode }

func (s *shard) holdsForAll(condition func(*simulatedNode) bool) bool {
	return !slices.ContainsFunc(s.nodes, func(simulated *simulatedNode) bool { return !condition(simulated) })
}

// saveCursor takes the cursor of an empty session's grant, which is also that of every current store.
func (s *shard) saveCursor(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	grant, err := rpc.CallDirectory(ctx, s.directory, protocol.RenewLease, protocol.RenewLeaseRequest{Session: rand.Uint64()})
	if err == nil {
		s.savedCursor = grant.Cursor
	}
	return err
}

// prepareNodes builds new processes for startNodes. Each real one does that on its own machine, so it is not timed.
func (s *shard) prepareNodes(hasSavedTombstones bool) {
	var cursor metadata.Cursor
	if hasSavedTombstones {
		cursor = s.savedCursor
	}
	runtime.GC() // frees the previous processes
	var mounts errgroup.Group
	mounts.SetLimit(runtime.GOMAXPROCS(0))
	for index := range s.countNodes() {
		client := rpc.NewClient(s.rpcOptions)
		prepared := &simulatedNode{
			model: s.model, node: s.model.buildNode(s.site, s.firstNode+index, cluster.NewRandomID[cluster.ProcessID]()),
			shards: s.shards[index*s.model.DisksPerNode:][:s.model.DisksPerNode], recorder: &s.recorder,
			directory:     rpc.NewDirectoryClient(client, s.site, s.config.DirectoryMembers),
			peerDirectory: rpc.NewDirectoryClient(client, s.site.GetPeer(), s.config.PeerDirectoryMembers),
		}
		s.prepared = append(s.prepared, prepared)
		mounts.Go(func() error {
			prepared.mountDisks(cursor)
			return nil
		})
	}
	_ = mounts.Wait()
	runtime.GC()
}

// startNodes starts all prepared nodes at once.
func (s *shard) startNodes(ctx context.Context) {
	ctx, s.cancelNodes = context.WithCancel(ctx)
	s.nodes, s.prepared = s.prepared, nil
	for _, started := range s.nodes {
		started.startLoops(ctx, &s.running)
		context.AfterFunc(ctx, started.directory.Client.Close)
	}
	s.running.Go(func() {
		for wakeup.Sleep(ctx, saveInterval); ctx.Err() == nil; wakeup.Sleep(ctx, saveInterval) {
			_ = s.saveCursor(ctx) // the stores could not renew either
		}
	})
}

func (s *shard) stopNodes() {
	s.cancelNodes()
	s.running.Wait()
	s.nodes = nil
	s.recorder.setDeleting(false)
}

func (s *shard) isDeletingSite() bool {
	return strings.Contains(s.options.deletingSites, s.site.String())
}

// startLoad offers this shard's part of the site's open-loop load until ctx ends.
func (s *shard) startLoad(ctx context.Context, deleteRate float64) {
	share := float64(s.countNodes()) / float64(s.model.NodeCount)
	if s.isDeletingSite() {
		go dispatchCalls(ctx, s.nodes, deleteRate*share, (*simulatedNode).deleteObject)
	}
	go dispatchCalls(ctx, s.nodes, s.options.volumeRate*share, (*simulatedNode).cycleVolume)
}

// dispatchCalls starts calls on random nodes as a Poisson process. The calls outlive ctx.
func dispatchCalls(ctx context.Context, nodes []*simulatedNode, rate float64, call func(*simulatedNode, context.Context, time.Time)) {
	for intendedAt := time.Now(); rate > 0; {
		intendedAt = intendedAt.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		if delay := time.Until(intendedAt); delay > 0 {
			wakeup.Sleep(ctx, max(delay, dispatchPeriod))
		}
		if ctx.Err() != nil {
			return
		}
		go call(nodes[rand.N(len(nodes))], context.WithoutCancel(ctx), intendedAt)
	}
}
