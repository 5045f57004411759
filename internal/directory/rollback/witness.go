package rollback

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// isAttested reports whether branch counts as current without the other site.
func (g *Guard) isAttested(ctx context.Context, branch protocol.HistoryBranch) bool {
	if g.IsUnattended || g.witness.IsWitness() {
		return true
	}
	var members []cluster.Endpoint
	for _, member := range g.State.Group.GetStatus().Members {
		members = append(members, cluster.Endpoint{Site: g.Directory.Site, Address: member.Address})
	}
	return askAnyMember(ctx, members, func(ctx context.Context, member cluster.Endpoint) bool {
		verified, err := rpc.Call(ctx, g.Directory.Client, member, protocol.GetVerifiedBranch, protocol.Empty{})
		return err == nil && verified == branch
	})
}

// askAnyMember reports whether ask returns true for one of members within stepInterval.
func askAnyMember(ctx context.Context, members []cluster.Endpoint, ask func(context.Context, cluster.Endpoint) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, stepInterval)
	defer cancel()
	var isAffirmed atomic.Bool
	var calls sync.WaitGroup
	for _, member := range members {
		calls.Go(func() {
			if ask(ctx, member) {
				isAffirmed.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return isAffirmed.Load()
}

func (g *Guard) getBranch() protocol.HistoryBranch {
	status := g.State.Group.GetStatus()
	return protocol.HistoryBranch{GroupID: status.GroupID, Term: status.BranchTerm}
}

// GetVerifiedBranch serves protocol.GetVerifiedBranch.
func (g *Guard) GetVerifiedBranch(context.Context, protocol.Empty) (protocol.HistoryBranch, error) {
	if branch := g.getBranch(); g.State.CanAttestHistory() {
		return branch, g.State.CheckHistory()
	}
	return protocol.HistoryBranch{}, errcode.Errorf(errcode.Unavailable, "this member has not verified its history")
}

// ConfirmDisks serves protocol.ConfirmDisks. It returns once this member is verified, which verifies the others.
func (g *Guard) ConfirmDisks(ctx context.Context, _ protocol.Empty) (protocol.Empty, error) {
	pauseCount := g.witness.CountPauses()
	if err := g.awaitReadBarrier(ctx); err != nil {
		return protocol.Empty{}, err
	}
	g.State.ConfirmStuckDisk()
	if _, err := g.State.GetUsableMeta(); err != nil && !g.State.Group.IsReceivingSnapshot() {
		return protocol.Empty{}, errcode.Errorf(errcode.Conflict, "the directory is new or known to be rolled back, and needs the other site: %v", err)
	}
	g.Logger.Warn("an operator has confirmed the disks of this directory")
	g.witness.RecordEvidence(pauseCount)
	return protocol.Empty{}, g.State.AwaitVerification(ctx)
}

// CheckHeartbeat checks the node's mark, and takes a node that is a witness as evidence for this member.
func (g *Guard) CheckHeartbeat(ctx context.Context, request protocol.HeartbeatRequest) error {
	pauseCount, name := g.witness.CountPauses(), request.Node.Name
	if err := g.State.CheckCursor(ctx, request.Cursor, "node "+name); err != nil {
		return err
	}
	g.checkedNodes.Store(name, nil)
	if g.State.IsVerified() || !request.IsWitness || request.Cursor.Incarnation != g.State.GetMeta().Incarnation {
		return nil
	}
	if g.IsOutOfContact(name) { // an accepted heartbeat would erase that record
		return errcode.Errorf(errcode.Unavailable, "the directory's history is unverified, and node %s has not followed it", name)
	}
	g.witness.RecordEvidence(pauseCount)
	return nil
}

// IsOutOfContact reports whether the node called name is recorded as down or removed, and therefore no witness.
func (g *Guard) IsOutOfContact(name string) (isOutOfContact bool) {
	g.State.ReadTopology(func(topology *replicated.Topology) {
		isOutOfContact = topology.Nodes[name].Health == cluster.Down || topology.Nodes[name].Removed
	})
	return isOutOfContact
}

// FillHeartbeatResponse makes the node a witness of a verified history. A leader that was paused may have been deposed.
func (g *Guard) FillHeartbeatResponse(response *protocol.HeartbeatResponse) {
	if meta, err := g.State.GetUsableMeta(); err == nil && g.State.IsVerified() && g.witness.IsWitness() {
		response.Mark = metadata.Cursor{Incarnation: meta.Incarnation, Version: meta.Version}
	}
	response.AwaitsDiskConfirmation = g.State.AwaitsConfirmation()
}
