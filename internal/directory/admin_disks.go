package directory

import (
	"context"
	"fmt"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/wakeup"
)

func (l *leader) drainDisk(ctx context.Context, request rpc.DrainDiskRequest) (rpc.Empty, error) {
	l.drainMutex.Lock()
	defer l.drainMutex.Unlock()
	defer l.UpdateDrains()
	id, err := l.FindNodeDisk(request.Node, request.Disk)
	if err == nil && request.Draining && !request.Force {
		err = l.checkDrain([]cluster.DiskID{id})
	}
	if err == nil {
		_, err = l.state.Propose(ctx, state.SetDiskDraining{Disk: id, Draining: request.Draining})
	}
	return rpc.Empty{}, err
}

func (l *leader) removeDisk(ctx context.Context, request rpc.DiskRequest) (rpc.Empty, error) {
	id, err := l.FindNodeDisk(request.Node, request.Disk)
	if err != nil {
		return rpc.Empty{}, err
	}
	subject := fmt.Sprintf("disk %s of node %q", request.Disk, request.Node)
	if !request.Force {
		if l.IsDiskInUse(id) {
			return rpc.Empty{}, rpc.Errorf(rpc.CodeConflict, "%s works and holds copies: drain it first", subject)
		}
		if err := l.checkDispensable(ctx, subject, []cluster.DiskID{id}); err != nil {
			return rpc.Empty{}, err
		}
	}
	if err = l.releaseDisk(ctx, id); err == nil {
		_, err = l.state.Propose(ctx, state.AbandonDisk{Disk: id})
	}
	return rpc.Empty{}, err
}

// releaseDisk returns once a heartbeat of the disk's node has registered without it.
func (l *leader) releaseDisk(ctx context.Context, id cluster.DiskID) error {
	disk := l.GetDisk(id)
	if disk.Process == 0 {
		return nil
	}
	if _, err := rpc.ReleaseDisk.Call(ctx, l.options.Client, disk.Endpoint, rpc.ReleaseDiskRequest{Process: disk.Process, Disk: disk.LabelID}); err != nil {
		return rpc.Errorf(rpc.CodeConflict, "node %q did not release the disk: %v", disk.Node, err)
	}
	for l.GetDisk(id).Process == disk.Process && ctx.Err() == nil {
		wakeup.Sleep(ctx, rpc.HeartbeatInterval/10)
	}
	return context.Cause(ctx)
}

func (l *leader) addDisk(ctx context.Context, request rpc.AddDiskRequest) (rpc.Empty, error) {
	var node state.Node
	l.state.ReadTopology(func(topology *replicated.Topology) { node = topology.Nodes[request.Node] })
	if node.Node.Name == "" || node.Removed {
		return rpc.Empty{}, l.newUnknownNameError("node", request.Node)
	}
	if _, err := rpc.OpenDisk.Call(ctx, l.options.Client, node.Node.Endpoint, rpc.OpenDiskRequest{AddDiskRequest: request, Process: node.Node.Process}); err != nil {
		return rpc.Empty{}, rpc.Errorf(rpc.CodeConflict, "node %q did not open %s: %v", request.Node, request.Path, err)
	}
	return rpc.Empty{}, nil
}
