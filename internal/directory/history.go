package directory

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/rollback"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
)

// The handlers in this file detect and repair a rollback; see package rollback.

func (d *Directory) describeDirectory(_ context.Context, caller cluster.Incarnation) (rpc.DescribeDirectoryResponse, error) {
	// The cursor is read first, so that the marks cover it.
	response := rpc.DescribeDirectoryResponse{Confirmed: d.leases.GetConfirmedCursor(caller)}
	if response.Identity = d.state.GetMeta().GetIdentity(); response.Identity.Incarnation == 0 {
		return response, rpc.Errorf(rpc.CodeUnavailable, "this member has no state yet")
	}
	return response, d.state.CheckHistory()
}

func (l *leader) mergeBranch(ctx context.Context, request rpc.MergeBranchRequest) (rpc.Empty, error) {
	return rpc.Empty{}, rollback.MergeBranch(ctx, l.state, request)
}

func (l *leader) commitRollback(_ context.Context, found rpc.Rollback) (_ rpc.Empty, err error) {
	if found.Incarnation != l.state.GetMeta().Incarnation {
		return rpc.Empty{}, nil
	}
	defer l.endTerm() // the soft state describes the previous incarnation
	if found.IsReplaced {
		l.options.Logger.Error("this directory has been replaced; stopping it for good", "evidence", found.Evidence)
		_, err = l.state.Propose(l.term, state.MarkReplaced{Incarnation: found.Incarnation})
		return rpc.Empty{}, err
	}
	key := cluster.GenerateKey(l.options.Endpoint.Site)
	l.options.Logger.Error("this directory was rolled back; it grants nothing until it has imported the other site's state. Take a new backup afterwards",
		"evidence", found.Evidence, "new_incarnation", key.GetIncarnation())
	l.metrics.rollbacks.Inc()
	_, err = l.state.Propose(l.term, state.Reincarnate{Previous: found.Incarnation, Key: key})
	return rpc.Empty{}, err
}
