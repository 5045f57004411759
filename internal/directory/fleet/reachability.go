package fleet

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// maxConcurrentStoreCalls spreads out a new leader's handshakes with all stores.
const maxConcurrentStoreCalls = 256

// listRespondingStores returns the nodes with disks whose heartbeats arrive.
func (f *Fleet) listRespondingStores(topology *replicated.Topology, now time.Time) (stores []cluster.Node) {
	for name, node := range topology.Nodes {
		if len(node.Node.Disks) > 0 && f.getSilence(name, now) < responseTimeout {
			stores = append(stores, node.Node)
		}
	}
	return stores
}

func visitStores(stores []cluster.Node, visit func(cluster.Node) error) error {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentStoreCalls)
	for _, node := range stores {
		calls.Go(func() error { return visit(node) })
	}
	return calls.Wait()
}

func (f *Fleet) confirmShards(ctx context.Context, node cluster.Node, disks []protocol.RecordedDisk) ([]protocol.DiskConfirmation, error) {
	ctx, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	response, err := rpc.Call(ctx, f.options.Client, node.Endpoint, protocol.ConfirmShards, protocol.ConfirmShardsRequest{Process: node.Process, Disks: disks})
	if err == nil && len(response.Disks) != len(disks) {
		err = errcode.Errorf(errcode.Invalid, "store answered for %d disks, expected %d", len(response.Disks), len(disks))
	}
	return response.Disks, err
}

// probeStores calls each store at the address that readers use. A heartbeat does not show that it is reachable.
func (f *Fleet) probeStores(ctx context.Context) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, responseTimeout) {
		var stores []cluster.Node
		f.readSite(func(topology *replicated.Topology, now time.Time) { stores = f.listRespondingStores(topology, now) })
		_ = visitStores(stores, func(node cluster.Node) error {
			_, err := f.confirmShards(ctx, node, nil)
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.detector.ObserveProbe(node.Name, err, time.Now())
			return nil
		})
	}
}

// SplitNodesByConnection returns the nodes that have sent a heartbeat within maxSilence and answer the leader's
// probes, and the others.
func (f *Fleet) SplitNodesByConnection(maxSilence time.Duration) (connected, disconnected []cluster.Endpoint) {
	f.readSite(func(topology *replicated.Topology, now time.Time) {
		for name, node := range topology.Nodes {
			switch {
			case node.Removed:
			case f.getSilence(name, now) < maxSilence && !f.detector.HasProbeFailed(name):
				connected = append(connected, node.Node.Endpoint)
			default:
				disconnected = append(disconnected, node.Node.Endpoint)
			}
		}
	})
	return connected, disconnected
}
