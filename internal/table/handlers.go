package table

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

var errRepeatedAfterSplit = errcode.Errorf(errcode.Unavailable, "the range has split during the request")

// route selects the replica that has key. If isFirstKey, its range has to start there.
type route struct {
	key        []byte
	isFirstKey bool
}

func routeToFirstRange[Request any](Request) route { return route{} }
func routeByKey(request protocol.RangeKey) route   { return route{key: request.Key} }

// RegisterHandlers adds the replicas' methods to server.
func (t *Table) RegisterHandlers(server *rpc.Server) {
	t.router.RegisterHandlers(server)
	rpc.Handle(server, protocol.ReadTable, t.readRows)
	rpc.Handle(server, protocol.PingTableMember, t.answerPing)
	handleAsLeader(t, server, protocol.WriteTable, (*leader).writeRows, func(write protocol.TableWrite) route { return route{key: write.Key} })
	handleAsLeader(t, server, protocol.WriteTableBatch, (*leader).writeBatch, func(batch protocol.TableBatch) route { return route{key: batch.Write.Key} })
	handleAsLeader(t, server, protocol.DelegateTableWrite, (*leader).executeDelegatedWrite, func(delegated protocol.DelegatedWrite) route { return route{key: delegated.Write.Key} })
	handleAsLeader(t, server, protocol.AwaitTableWrite, (*leader).awaitWrite, func(awaited protocol.AwaitedWrite) route { return route{key: awaited.Key} })
	handleAsLeader(t, server, protocol.TakeGarbage, (*leader).takeGarbage, routeByKey)
	handleAsLeader(t, server, protocol.TakeDueTimers, (*leader).takeDueTimers, func(query protocol.DueTimerQuery) route { return route{key: query.Key} })
	handleAsLeader(t, server, protocol.FinishGarbage, (*leader).finishGarbage, routeToFirstRange)
	handleAsLeader(t, server, protocol.FinishRangeGarbage, (*leader).finishRangeGarbage, func(finished protocol.FinishedGarbage) route { return route{key: finished.Key} })
	handleAsLeader(t, server, protocol.ReadTableGarbage, (*leader).readGarbage, func(read protocol.TableRead) route { return route{read.Key, true} })
	handleAsLeader(t, server, protocol.OpenTableSession, (*leader).acceptSession, func(request protocol.TableSessionRequest) route { return route{key: request.Bounds.FirstKey} })
	handleAsLeader(t, server, protocol.PushTableRows, (*leader).importRows, func(push protocol.TablePush) route { return route{push.FirstKey, true} })
	handleAsLeader(t, server, protocol.LookupTableRows, (*leader).lookupRows, func(lookup protocol.TableLookup) route { return route{lookup.Bounds.FirstKey, true} })
	handleAsLeader(t, server, protocol.CheckTableCoverage, (*leader).checkCoverage, func(marks protocol.RangeMarks) route { return route{key: marks.FirstKey} })
	handleAsLeader(t, server, protocol.FenceTable, (*leader).commitFence, routeToFirstRange)
	handleAsLeader(t, server, protocol.ScanTable, (*leader).scanWholeTable, routeToFirstRange)
	handleAsLeader(t, server, protocol.ScanTableRange, (*leader).scanRows, func(scan protocol.RangeScan) route { return route{key: scan.Key} })
	handleAsLeader(t, server, protocol.AcceptNameLoss, (*leader).acceptLoss, routeByKey)
	handleAsLeader(t, server, protocol.DescribeTableRange, (*leader).describeRange, routeByKey)
	handleAsLeader(t, server, protocol.SplitTableRange, (*leader).splitRange, routeByKey)
	handleAsLeader(t, server, protocol.AwaitTableConfirmation, (*leader).awaitConfirmation, func(read protocol.RecentRead) route { return route{read.FirstKey, true} })
	handleAsLeader(t, server, protocol.AttestTable, (*leader).checkAttestation, func(attestation protocol.TableAttestation) route { return route{attestation.FirstKey, true} })
}

// handleAsLeader registers a handler whose context ends with the call or the epoch. A call that a split interrupts is
// repeated in the half that has its key, which saves the caller a search for the leader.
func handleAsLeader[Request, Response any](t *Table, server *rpc.Server, method protocol.Method[Request, Response],
	handle func(*leader, context.Context, Request) (Response, error), getRoute func(Request) route,
) {
	rpc.Handle(server, method, func(call context.Context, request Request) (response Response, _ error) {
		for isRepeat := false; ; isRepeat = true {
			l, err := t.findLeader(call, getRoute(request))
			if err != nil && isRepeat {
				return response, errRepeatedAfterSplit // unlike err, it leaves the outcome open
			} else if err != nil {
				return response, cmp.Or(t.checkClusterVersion(), err)
			}
			ctx, cancel := context.WithCancel(l.lifetime)
			stopWatching := context.AfterFunc(call, cancel)
			response, err = handle(l, ctx, request)
			stopWatching()
			cancel()
			// These answers would tell the caller that the first execution has had no effect.
			if written, isWrite := any(response).(protocol.TableWriteResponse); isWrite && isRepeat && (written.IsBaseStale || written.IsDeclined || errcode.GetCode(err) == errcode.NotLeader) {
				return response, errRepeatedAfterSplit
			}
			if _, isSplitting := errors.AsType[splitRequest](context.Cause(l.lifetime)); err == nil || !isSplitting || call.Err() != nil {
				return response, err
			}
		}
	})
}

// findReplica waits for the first epoch of a range that this process has just split off.
func (t *Table) findReplica(ctx context.Context, key []byte) (*replica, error) {
	r := t.replicas.findByKey(key)
	if r == nil {
		return nil, protocol.ErrRangeNotHeld
	}
	r.forkPause.wait(ctx)
	if m := r.member.Load(); m != nil && !m.machine.GetMeta().Bounds.ContainsKey(key) {
		return nil, protocol.ErrRangeNotHeld
	}
	return r, nil
}

func (t *Table) findLeader(ctx context.Context, selected route) (*leader, error) {
	if r := t.replicas.findByKey(selected.key); r != nil {
		r.splitPause.wait(ctx)
	}
	r, err := t.findReplica(ctx, selected.key)
	if err != nil {
		return nil, err
	} else if selected.isFirstKey && !bytes.Equal(r.firstKey, selected.key) {
		return nil, protocol.ErrRangeNotHeld
	}
	l := r.getLeader()
	if l == nil {
		return nil, r.newNotLeaderError()
	} else if !l.bounds.ContainsKey(selected.key) {
		return nil, protocol.ErrRangeNotHeld
	}
	return l, nil
}

// newNotLeaderError saves the other site a search for the leader, at one round trip for each member.
func (r *replica) newNotLeaderError() error {
	if m := r.member.Load(); m != nil {
		status := m.group.GetStatus()
		for _, member := range status.Members {
			if member.Name == status.Leader && member.Name != status.Name {
				return errcode.NewLeaderHint(member.Address)
			}
		}
	}
	return errcode.ErrNotLeader
}
