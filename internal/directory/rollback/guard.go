// Package rollback lets a directory find out that it has lost committed state, or has been replaced.
//
// The evidence is a mark: a version that the other site, a store or a diverged member has seen, and that the
// directory's history lacks. Package replicated checks each mark that arrives. A Guard runs on every member. It fetches
// the other site's marks before the member grants anything, and passes a finding to the leader.
package rollback

import (
	"context"
	"log/slog"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// markTimeout is how long a member waits for the other site's marks before it grants without them. The running
	// stores send theirs with several heartbeats meanwhile.
	markTimeout = 5 * time.Second
	// pollInterval separates the calls to the other site of a member that has a leader and is verified.
	pollInterval = 10 * time.Second
	stepInterval = time.Second
)

// Guard is the part of one member that acts on marks. Its exported fields are set before Run.
type Guard struct {
	State                    *replicated.State
	Directory, PeerDirectory *rpc.DirectoryClient
	// SetPeerCursor gets the position up to which this directory has the other site's tombstones.
	SetPeerCursor func(metadata.Cursor)
	Logger        *slog.Logger

	// peer is the other site's latest answer.
	peer     protocol.DescribeDirectoryResponse
	polledAt time.Time
	// hasStartedWithState is set if the member's disk had a complete import at the start.
	hasStartedWithState bool
}

// Run returns nil when ctx ends, and state.ErrReplaced once the member has to stop permanently.
func (g *Guard) Run(ctx context.Context) error {
	g.hasStartedWithState = g.State.GetMeta().IsImported()
	for ; ctx.Err() == nil; g.State.HistorySignal.Wait(ctx, stepInterval) {
		var err error
		switch status, found := g.State.Group.GetStatus(), g.State.GetRollback(); {
		case g.State.GetMeta().IsReplaced:
			return state.ErrReplaced
		case status.Leader == "" && status.StuckIndex == 0:
			err = g.assistRecovery(ctx)
		case found != nil:
			_, err = callDirectory(ctx, protocol.ReportRollback, g.Directory, *found)
		case !g.State.IsVerified():
			err = g.verifyHistory(ctx)
		case time.Since(g.polledAt) >= pollInterval:
			hasAnswered := g.fetchPeer(ctx, markTimeout) == nil // the sender logs an outage
			if err = g.checkPeer(ctx); err == nil && hasAnswered && g.peer.IsLeaderless {
				err = g.copyPeerOutboxes(ctx)
			}
		}
		if err != nil {
			g.Logger.Debug("check for a rollback is incomplete", "error", err)
		}
	}
	return nil
}

func callDirectory[Request, Response any](ctx context.Context, method protocol.Method[Request, Response], directory *rpc.DirectoryClient, request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	return rpc.CallDirectory(ctx, directory, method, request)
}

func (g *Guard) fetchPeer(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	g.polledAt = time.Now()
	response, err := rpc.CallDirectory(ctx, g.PeerDirectory, protocol.DescribeDirectory, g.State.GetMeta().Incarnation)
	if err == nil {
		g.peer = response
	}
	return err
}

// checkPeer checks the latest answer, however old it is.
func (g *Guard) checkPeer(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	err := g.State.CheckPeerMarks(ctx, g.peer.Identity)
	if err == nil && g.peer.Confirmed.Version > 0 {
		g.SetPeerCursor(g.peer.Confirmed)
	}
	return err
}

// verifyHistory lets the member grant, unless a mark arrives in time that the directory lacks.
func (g *Guard) verifyHistory(ctx context.Context) error {
	barrierCtx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	if err := g.State.Group.AwaitReadBarrier(barrierCtx); err != nil {
		return err
	}
	branchTerm := g.State.Group.GetStatus().BranchTerm
	if err := g.fetchPeer(ctx, markTimeout); err == nil {
		if err := g.copyPeerOutboxes(ctx); err != nil {
			return err
		}
		if g.hasStartedWithState && g.peer.IsUnverified { // both sites may be rolled back, which only the stores can reveal
			wakeup.Sleep(ctx, markTimeout-time.Since(g.polledAt))
		}
	} else if ctx.Err() == nil && g.State.GetMeta().IsImported() {
		g.Logger.Warn("the other site does not answer; relying on the stores to reveal a rollback of this directory", "error", err)
		wakeup.Sleep(ctx, markTimeout-time.Since(g.polledAt))
	}
	if err := g.checkPeer(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	g.State.SetVerified(branchTerm)
	return nil
}

// assistRecovery runs the recovery steps that can let a leaderless member find or elect a leader.
func (g *Guard) assistRecovery(ctx context.Context) error {
	// The other site's marks reveal whatever a bare quorum has lost, and its state restores that.
	if g.fetchPeer(ctx, stepInterval) == nil && g.peer.Identity.IsImported {
		if err := g.State.Group.PermitQuorumRecovery(ctx); err != nil {
			return err
		}
	}
	if status := g.State.Group.GetStatus(); status.Leader == "" && !status.Recovering && g.State.GetMeta().Incarnation != 0 {
		return g.mergeBranch(ctx, status.AppliedIndex)
	}
	return nil
}
