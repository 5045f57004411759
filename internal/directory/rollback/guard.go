package rollback

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	markTimeout = pair.MarkTimeout
	// pollInterval separates the calls to the other site of a member that has a leader and is verified.
	pollInterval = 10 * time.Second
	stepInterval = pair.GuardInterval
)

// Options are the settings and dependencies of a Guard.
type Options struct {
	State                    *replicated.State
	Directory, PeerDirectory *rpc.DirectoryClient
	// SetPeerCursor gets the position up to which this directory has the other site's tombstones.
	SetPeerCursor func(metadata.Cursor)
	// IsUnattended lets the member grant without a witness.
	IsUnattended  bool
	FileSystem    vfs.FS
	DataDirectory string
	Clock         clock.Clock
	Logger        *slog.Logger
}

// Guard is the part of one member that acts on marks.
type Guard struct {
	Options
	witness *pair.Witness
	// checkedNodes has a key for the name of each node whose mark this member has checked.
	checkedNodes sync.Map
	// verifiedIncarnation mirrors verifiedFileName.
	verifiedIncarnation atomic.Uint64

	// The remaining fields belong to Run.

	// peer is the other site's latest answer.
	peer     protocol.DescribeDirectoryResponse
	polledAt time.Time
	// awaitedBranch is the last one for whose marks the member has waited, until awaitedAt.
	awaitedBranch protocol.HistoryBranch
	awaitedAt     time.Time
	// hasStartedWithState is set if the member's disk had a complete import at the start.
	hasStartedWithState bool
}

// NewGuard returns a guard, which verifies nothing before Run.
func NewGuard(options Options) *Guard {
	g := &Guard{Options: options, witness: pair.NewWitness(options.Clock)}
	g.loadVerifiedIncarnation()
	return g
}

// Run returns nil when ctx ends, and state.ErrReplaced once the member has to stop permanently.
func (g *Guard) Run(ctx context.Context) error {
	g.hasStartedWithState = g.State.GetMeta().IsImported()
	if (pair.Guard{Group: g.State.Group, History: g, Witness: g.witness, BarrierTimeout: markTimeout, Signal: g.State.HistorySignal, Logger: g.Logger}).Run(ctx) {
		return state.ErrReplaced
	}
	return nil
}

// IsReplaced implements pair.History.
func (g *Guard) IsReplaced(context.Context) bool { return g.State.GetMeta().IsReplaced }

// CanRestoreLoss implements pair.History. The other site's marks reveal a loss, and its state restores that.
func (g *Guard) CanRestoreLoss(ctx context.Context) bool {
	return g.fetchPeer(ctx, stepInterval) == nil && g.peer.Identity.IsImported
}

// ResolveDivergence implements pair.History.
func (g *Guard) ResolveDivergence(ctx context.Context, status consensus.Status) error {
	if status.Recovering || g.State.GetMeta().Incarnation == 0 {
		return nil
	}
	return g.mergeBranch(ctx, status.AppliedIndex)
}

// NeedsCheck implements pair.History.
func (g *Guard) NeedsCheck() bool {
	return g.State.GetRollback() != nil || !g.State.IsVerified() || time.Since(g.polledAt) >= pollInterval
}

// CanAttest implements pair.History.
func (g *Guard) CanAttest() bool { return g.State.CanAttestHistory() }

// CheckMarks implements pair.History.
func (g *Guard) CheckMarks(ctx context.Context) (err error) {
	defer g.saveVerifiedIncarnation()
	if found := g.State.GetRollback(); found != nil {
		_, err = callDirectory(ctx, protocol.ReportRollback, g.Directory, *found)
		return err
	}
	if !g.State.IsVerified() {
		return g.verifyHistory(ctx)
	}
	hasAnswered := g.fetchPeer(ctx, markTimeout) == nil // the sender logs an outage
	if err = g.checkPeer(ctx); err == nil && hasAnswered && g.peer.IsLeaderless {
		_, err = g.copyPeerOutboxes(ctx)
	}
	return err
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

func (g *Guard) awaitReadBarrier(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	return g.State.Group.AwaitReadBarrier(ctx)
}

// verifyHistory lets the member grant if the other site or a witness vouches for its history, and no mark arrives in
// time that the directory lacks.
func (g *Guard) verifyHistory(ctx context.Context) error {
	pauseCount := g.witness.CountPauses()
	if err := g.awaitReadBarrier(ctx); err != nil {
		return err
	}
	branch, timeout := g.getBranch(), markTimeout
	isRepeat := !g.awaitedAt.IsZero() && branch == g.awaitedBranch
	if isRepeat {
		timeout = stepInterval
	}
	needsImport := !g.State.GetMeta().IsImported()
	isPeerRead, err := g.awaitMarks(ctx, timeout)
	if err != nil || ctx.Err() != nil {
		return err
	}
	if !isRepeat {
		g.awaitedBranch, g.awaitedAt = branch, time.Now()
	}
	// If both sites have restarted, both may have old disks, which only the marks of nodes can reveal.
	isConfirmedByPeer := isPeerRead && (!g.peer.IsUnverified || g.hasCheckedEnoughNodes(ctx))
	switch {
	case needsImport && g.hasFoundRollback() && (g.peer.IsUnverified || !g.peer.Identity.IsImported): // the import may restore nothing
		g.State.SetProvisionallyVerified(branch.Term)
	case needsImport || isConfirmedByPeer || g.isAttested(ctx, branch):
		g.witness.RecordEvidence(pauseCount)
		g.State.SetVerified(branch.Term)
	case time.Since(g.awaitedAt) >= pair.ConfirmationDelay && !g.State.AwaitsConfirmation():
		g.Logger.Error("this member grants no lease", "reason", protocol.DescribeUnconfirmedDisks(g.Directory.Site))
		g.State.RequireConfirmation()
	}
	return nil
}

// awaitMarks checks the other site's marks, and gives the nodes timeout to send theirs if those may be needed. It
// reports whether a majority of the other site's members has answered, which covers every acknowledged delete.
func (g *Guard) awaitMarks(ctx context.Context, timeout time.Duration) (isPeerRead bool, err error) {
	if g.fetchPeer(ctx, timeout) == nil {
		if isPeerRead, err = g.copyPeerOutboxes(ctx); err != nil {
			return false, err
		}
	}
	// If both sites are rolled back, only the nodes can reveal it.
	if !isPeerRead && g.State.GetMeta().IsImported() || g.hasStartedWithState && g.peer.IsUnverified {
		wakeup.Sleep(ctx, timeout-time.Since(g.polledAt))
	}
	return isPeerRead, g.checkPeer(ctx)
}
