package scale

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/deletion"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/lease"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// These equal the settings of a real node.
const (
	heartbeatTimeout = 2 * time.Second
	reportTimeout    = 10 * time.Second
	callTimeout      = 5 * time.Second
	followInterval   = 20 * time.Millisecond
	retryInterval    = 500 * time.Millisecond
	// reportedPeerCount is the number of write partners in a busy gateway's heartbeat.
	reportedPeerCount = 8
)

// simulatedNode makes a store's and a gateway's calls to the directory, on its own connections. It stores nothing.
type simulatedNode struct {
	model                    model
	node                     cluster.Node
	shards                   [][]shardRef // by disk
	directory, peerDirectory *rpc.DirectoryClient
	leases                   *lease.Client
	deletes                  *deletion.Batcher
	recorder                 *recorder

	// lastVolume is the last that a new session subscribes to, so no other has an older lease.
	lastVolume *lease.Volume
	// isServing is the result of the latest sampleLease.
	isServing     bool
	isInventoried atomic.Bool
	inventories   chan cluster.DiskID
	// primaryCount and spareCount are the volumes allocated in the latest open phase.
	primaryCount, spareCount atomic.Int32
}

// startLoops runs the node until ctx ends.
func (n *simulatedNode) startLoops(ctx context.Context, running *sync.WaitGroup) {
	logger := slog.New(slog.DiscardHandler)
	// A monitor that does not run reports that the link is up.
	n.deletes = deletion.NewBatcher(n.directory, remotesite.NewMonitor(nil, logger), logger)
	n.inventories = make(chan cluster.DiskID, len(n.shards))
	for _, loop := range []func(context.Context){n.sendHeartbeats, n.sendInventories, n.followRoutes, n.leases.Run, n.deletes.Run} {
		running.Go(func() { loop(ctx) })
	}
}

// callDirectory records a call under its method's name.
func callDirectory[Request, Response any](ctx context.Context, n *simulatedNode, method protocol.Method[Request, Response],
	timeout time.Duration, request Request,
) (Response, error) {
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := rpc.CallDirectory(ctx, n.directory, method, request)
	n.recorder.recordCall(method.Name, startedAt, err)
	return response, err
}

func (n *simulatedNode) sendHeartbeats(ctx context.Context) {
	request := protocol.HeartbeatRequest{Node: n.node, UnixMilli: time.Now().UnixMilli()}
	for _, disk := range n.node.Disks {
		request.Disks = append(request.Disks, protocol.DiskReport{
			Disk: disk, Path: "/srv/haystore/disk", CapacityBytes: diskBytes, FreeBytes: diskBytes / 2, SyncLatency: 10 * time.Millisecond,
		})
	}
	for index := range reportedPeerCount {
		site := cluster.Site(index % 2)
		name := n.model.buildNode(site, rand.N(n.model.NodeCount), 0).Name
		request.Peers = append(request.Peers, protocol.PeerReport{Site: site, Node: name, CallCount: 10})
	}
	isQueued := map[cluster.DiskID]bool{}
	for ctx.Err() == nil {
		startedAt := time.Now()
		if response, err := callDirectory(ctx, n, protocol.Heartbeat, heartbeatTimeout, request); err == nil {
			n.isInventoried.Store(len(response.InventoryNeeded) == 0)
			for _, disk := range response.InventoryNeeded {
				if !isQueued[disk] {
					isQueued[disk] = true
					n.inventories <- disk
				}
			}
		}
		wakeup.Sleep(ctx, protocol.HeartbeatInterval-rand.N(protocol.HeartbeatInterval/10)-time.Since(startedAt))
	}
}

func (n *simulatedNode) sendInventories(ctx context.Context) {
	for {
		select {
		case disk := <-n.inventories:
			n.sendInventory(ctx, disk)
		case <-ctx.Done():
			return
		}
	}
}

func (n *simulatedNode) sendInventory(ctx context.Context, disk cluster.DiskID) {
	request := protocol.ReportShardsRequest{Node: n.node.Name, Process: n.node.Process, Disk: disk, Inventory: true}
	for index, id := range n.node.Disks {
		if id != disk {
			continue
		}
		for _, ref := range n.shards[index] {
			request.Shards = append(request.Shards, n.model.buildVolume(int(ref.volumeIndex)).GetReport(n.model.buildShard(n.node.Endpoint.Site, ref)))
		}
	}
	for ctx.Err() == nil {
		startedAt := time.Now()
		callCtx, cancel := context.WithTimeout(ctx, reportTimeout)
		err := rpc.SendShardReport(callCtx, n.directory, request)
		cancel()
		if n.recorder.recordCall(protocol.ReportShards.Name, startedAt, err); err == nil {
			return
		}
		wakeup.Sleep(ctx, retryInterval+rand.N(retryInterval))
	}
}

// followRoutePages is protocol.FollowRoutes without the decoding of records, which each real gateway does on its own cores.
var followRoutePages = protocol.Method[protocol.FollowRoutesRequest, routePage]{Descriptor: protocol.FollowRoutes.Descriptor}

type routePage struct {
	Cursor metadata.Cursor `cbor:"Cursor"`
	Nodes  []skippedRecord `cbor:"Nodes"`
	Routes []skippedRecord `cbor:"Routes"`
}

type skippedRecord struct{}

func (*skippedRecord) UnmarshalCBOR([]byte) error { return nil }

// followRoutes starts at the preloaded version, as a gateway does whose file holds the volume map.
func (n *simulatedNode) followRoutes(ctx context.Context) {
	request := protocol.FollowRoutesRequest{Cursor: metadata.Cursor{Incarnation: keys[n.node.Endpoint.Site].GetIncarnation(), Version: n.model.getVersion()}}
	for ctx.Err() == nil {
		page, err := callDirectory(ctx, n, followRoutePages, request.Wait+callTimeout, request)
		if err != nil {
			request.Wait = 0
			wakeup.Sleep(ctx, retryInterval)
			continue
		}
		n.recorder.addRecords(len(page.Routes) + len(page.Nodes))
		request.Cursor, request.Wait = page.Cursor, protocol.MaxLongPoll
		wakeup.Sleep(ctx, followInterval)
	}
}

func (n *simulatedNode) deleteObject(ctx context.Context, intendedAt time.Time) {
	id := objectid.ID{Needle: n.model.drawNeedle(), Size: rand.Int64N(1 << 20), Checksum: rand.Uint32(), MediaCode: 1}
	request := metadata.DeleteRequest{TokenName: "application", IDs: objectid.AppendUnsigned(nil, id)}
	n.recorder.recordCall(deleteCall, intendedAt, n.deletes.DeleteRequestedNeedles(ctx, request, id.Needle))
}

// cycleVolume opens a volume and seals it empty, after which the directory retires its shards.
func (n *simulatedNode) cycleVolume(ctx context.Context, _ time.Time) {
	request := protocol.AllocateVolumeRequest{WriterNode: n.node.Name, WriterProcess: n.node.Process}
	if allocated, err := callDirectory(ctx, n, protocol.AllocateVolume, callTimeout, request); err == nil {
		seal := protocol.SealVolumeRequest{Volume: allocated.Volume.ID, WriterProcess: allocated.Volume.WriterProcess, NeedleCount: new(cluster.Sequence)}
		_, _ = callDirectory(ctx, n, protocol.SealVolume, callTimeout, seal) // callDirectory records the error
	}
}
