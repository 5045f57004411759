package directory

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func (l *leader) drainDisk(ctx context.Context, request protocol.DrainDiskRequest) (protocol.Empty, error) {
	l.drainMutex.Lock()
	defer l.drainMutex.Unlock()
	defer l.UpdateDrains()
	id, err := l.FindNodeDisk(request.Node, request.Disk)
	if err == nil && request.Draining && !request.Force {
		err = l.CheckDrain(ctx, []cluster.DiskID{id})
	}
	if err == nil {
		_, err = l.state.Propose(ctx, state.SetDiskDraining{Disk: id, Draining: request.Draining, IsForced: request.Force, BaseRevision: request.BaseRevision})
	}
	return protocol.Empty{}, err
}

func (l *leader) removeDisk(ctx context.Context, request protocol.DiskRequest) (protocol.Empty, error) {
	path := filepath.Clean(request.Disk)
	if node, isRefused := l.FindRefusingNode(request.Node, path); isRefused {
		if _, err := rpc.Call(ctx, l.options.Client, node.Endpoint, protocol.ReleaseDisk, protocol.ReleaseDiskRequest{Process: node.Process, RefusedPath: path}); err != nil {
			return protocol.Empty{}, errcode.Errorf(errcode.Conflict, "node %q did not forget the disk: %v", node.Name, err)
		}
		return protocol.Empty{}, nil
	}
	id, err := l.FindNodeDisk(request.Node, request.Disk)
	if err != nil {
		return protocol.Empty{}, err
	}
	subject := fmt.Sprintf("disk %s of node %q", request.Disk, request.Node)
	if !request.Force {
		if l.IsDiskInUse(id) {
			return protocol.Empty{}, errcode.Errorf(errcode.Conflict, "%s works and holds copies: drain it first", subject)
		}
		if err := l.checkRedundancyWithout(ctx, subject, []cluster.DiskID{id}); err != nil {
			return protocol.Empty{}, err
		}
	}
	if err = l.releaseDisk(ctx, id); err == nil {
		_, err = l.state.Propose(ctx, state.AbandonDisk{Disk: id})
	}
	return protocol.Empty{}, err
}

// releaseDisk returns once a heartbeat of the disk's node has registered without it.
func (l *leader) releaseDisk(ctx context.Context, id cluster.DiskID) error {
	disk := l.GetDisk(id)
	if disk.Process == 0 {
		return nil
	}
	if _, err := rpc.Call(ctx, l.options.Client, disk.Endpoint, protocol.ReleaseDisk, protocol.ReleaseDiskRequest{Process: disk.Process, Disk: disk.LabelID}); err != nil {
		return errcode.Errorf(errcode.Conflict, "node %q did not release the disk: %v", disk.Node, err)
	}
	for l.GetDisk(id).Process == disk.Process && ctx.Err() == nil {
		wakeup.Sleep(ctx, protocol.HeartbeatInterval/10)
	}
	return context.Cause(ctx)
}

func (l *leader) addDisk(ctx context.Context, request protocol.AddDiskRequest) (protocol.Empty, error) {
	var node state.Node
	l.state.ReadTopology(func(topology *replicated.Topology) { node = topology.Nodes[request.Node] })
	if node.Node.Name == "" || node.Removed {
		return protocol.Empty{}, l.newUnknownNameError("node", request.Node)
	}
	if _, err := rpc.Call(ctx, l.options.Client, node.Node.Endpoint, protocol.OpenDisk, protocol.OpenDiskRequest{AddDiskRequest: request, Process: node.Node.Process}); err != nil {
		return protocol.Empty{}, errcode.Errorf(errcode.Conflict, "node %q did not open %s: %v", request.Node, request.Path, err)
	}
	return protocol.Empty{}, nil
}
