package directory

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/rollback"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// The handlers in this file detect and repair a rollback; see package rollback.

func (d *Directory) describeDirectory(_ context.Context, caller cluster.Incarnation) (protocol.DescribeDirectoryResponse, error) {
	// The cursor is read first, so that the marks cover it.
	response := protocol.DescribeDirectoryResponse{Confirmed: d.leases.GetConfirmedCursor(caller), IsLeaderless: d.state.Group.GetStatus().Leader == ""}
	d.guard.FillDescription(&response)
	if response.Identity = d.state.GetMeta().GetIdentity(); response.Identity.Incarnation == 0 {
		return response, errcode.Errorf(errcode.Unavailable, "this member has no state yet")
	}
	return response, d.state.CheckHistory()
}

func (d *Directory) readOutbox(_ context.Context, start uint64) (protocol.ReadOutboxResponse, error) {
	return rollback.ReadOutbox(d.state, start)
}

func (l *leader) addPeerTombstones(ctx context.Context, sets []metadata.TombstoneSet) (_ protocol.Empty, err error) {
	if err = state.ValidateTombstones(sets); err == nil {
		_, err = l.state.Propose(ctx, state.DeleteNeedles{Tombstones: sets})
	}
	return protocol.Empty{}, err
}

func (l *leader) mergeBranch(ctx context.Context, request protocol.MergeBranchRequest) (protocol.Empty, error) {
	return protocol.Empty{}, rollback.MergeBranch(ctx, l.state, request)
}

func (l *leader) commitRollback(_ context.Context, found protocol.Rollback) (_ protocol.Empty, err error) {
	if found.Incarnation != l.state.GetMeta().Incarnation {
		return protocol.Empty{}, nil
	}
	defer l.endTerm() // the soft state describes the previous incarnation
	if found.IsReplaced {
		l.options.Logger.Error("this directory has been replaced; stopping it for good", "evidence", found.Evidence)
		_, err = l.state.Propose(l.term, state.MarkReplaced{Incarnation: found.Incarnation})
		return protocol.Empty{}, err
	}
	key := cluster.GenerateKey(l.options.Endpoint.Site)
	l.options.Logger.Error("this directory was rolled back; it grants nothing until it has imported the other site's state. Take a new backup afterwards",
		"evidence", found.Evidence, "new_incarnation", key.GetIncarnation())
	l.metrics.rollbacks.Inc()
	_, err = l.state.Propose(l.term, state.RotateIncarnation{Previous: found.Incarnation, Key: key})
	return protocol.Empty{}, err
}
