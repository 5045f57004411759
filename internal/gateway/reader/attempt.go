package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/panics"
	"github.com/mipic/haystore/internal/transport/peerstats"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// inlineRead is an *rpc.InlineRead, except in tests.
type inlineRead interface {
	IsAnswered() bool
	FinishRead(context.Context) (data buffer.Ref, isHot bool, err error)
}

// attempt is one call to a source.
type attempt struct {
	source
	startedAt, stallsAt time.Time
	maxLatency          time.Duration
	refusesHot          bool
	// isRedundant means that another call was running at its start.
	isRedundant bool
	// cancel is nil if the call has ended on the read's goroutine.
	cancel context.CancelFunc
	// needsReplacement is set once by the call if a peer in the other site is silent, and cleared by the read.
	needsReplacement atomic.Bool
	// isFinished is set once the read has received the attempt. Until then the call owns the fields below.
	isFinished bool

	// inline is set if the call began on the read's goroutine.
	inline   inlineRead
	location routes.Location
	record   buffer.Ref
	isHot    bool
	err      error
}

func (a *attempt) isRunning() bool { return !a.isFinished }

func (a *attempt) String() string {
	name := kindNames[a.kind]
	if a.node != nil {
		name += " " + a.node.Name
	}
	switch {
	case a.isRunning():
		return fmt.Sprintf("%s: no answer in %v", name, time.Since(a.startedAt).Round(time.Millisecond))
	case a.err == nil:
		return name + ": answered"
	}
	return fmt.Sprintf("%s: %v", name, a.err)
}

// startAttempt calls next.
func (h *hedgedRead) startAttempt(next source, maxLatency time.Duration) {
	// Under load every call is slow, and the hedge delay grows with them.
	stallDelay := stallTimeout + 4*(h.hedges.GetDelay()+h.transferTime)
	if next.hasRefused {
		stallDelay += 2 * next.cost
	}
	now := time.Now()
	a := &attempt{source: next, startedAt: now, stallsAt: now.Add(stallDelay), maxLatency: maxLatency, refusesHot: h.scope.refusesHot, location: h.location}
	a.isRedundant = h.findLatestRunning() != nil
	h.attempts = append(h.attempts, a)
	if h.callInline(a) {
		h.answered = a
		return
	}
	if h.outcomes == nil {
		h.outcomes, h.ended, h.timer = make(chan *attempt), make(chan struct{}), time.NewTimer(stallTimeout)
	}
	deadline := h.deadline
	if !a.isRedundant && deadline.Before(a.stallsAt) {
		deadline = a.stallsAt.Add(stallTimeout) // a caller with a short timeout does not hide a stall
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	a.cancel = cancel
	go func() {
		defer cancel()
		stall := time.AfterFunc(time.Until(a.stallsAt), func() {
			if a.kind.isDirect() {
				h.options.Peers.RecordStatus(a.node, peerstats.Failed)
			}
		})
		a.err = panics.Catch("read", func() error {
			if a.kind == kindRemote {
				return h.callRemotePeer(ctx, h.query, a)
			}
			if a.inline != nil {
				a.record, a.isHot, a.err = a.inline.FinishRead(ctx)
				return a.err
			}
			return h.callSource(ctx, h.query, a)
		})
		stall.Stop()
		h.recordFailure(ctx, a)
		select {
		case h.outcomes <- a:
		case <-h.ended:
			a.record.Release()
		}
	}()
}

// endAttempts cancels the redundant calls. Any other continues until it has stalled, since only that tells a failed source from a slow one.
func (h *hedgedRead) endAttempts() {
	if h.ended == nil {
		return
	}
	close(h.ended)
	h.timer.Stop()
	for _, a := range h.attempts {
		switch {
		case !a.isRunning():
		case a.isRedundant:
			a.cancel()
		default:
			time.AfterFunc(time.Until(a.stallsAt)+stallTimeout, a.cancel)
		}
	}
}

// callInline makes the first call to a holder on the read's goroutine, until a hedge is due, and reports whether it has
// ended. That saves two wake-ups and three timers. A disk read could not be interrupted, and a clip would gain little.
func (h *hedgedRead) callInline(a *attempt) bool {
	if len(h.attempts) > 1 || a.kind != kindHolder || h.query.LocateRecord().Length > tokenBytes {
		return false
	}
	a.inline = h.beginRead(h.query, a, a.startedAt.Add(h.getWaitTime()))
	if a.inline == nil || !a.inline.IsAnswered() {
		return false
	}
	a.record, a.isHot, a.err = a.inline.FinishRead(context.Background())
	h.recordFailure(context.Background(), a)
	return true
}

// beginHolderRead returns nil if the client has no idle connection to the holder.
func (r *Reader) beginHolderRead(query Query, a *attempt, deadline time.Time) inlineRead {
	if read := r.options.Client.BeginRead(a.node.Endpoint, a.newReadRequest(query), deadline); read != nil {
		return read
	}
	return nil
}

func (a *attempt) newReadRequest(query Query) protocol.ReadRequest {
	request := query.newReadRequest()
	request.MaxWait, request.RefuseIfHot = a.maxLatency, a.refusesHot
	return request
}

// isInterrupted reports whether the end of the read has ended a, whose error then says nothing about its source.
func (a *attempt) isInterrupted(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline() // the call may notice it before ctx does
	return (ctx.Err() != nil || hasDeadline && time.Until(deadline) <= 0) && time.Since(a.startedAt) < readTimeout/2
}

// isTransportError is false for an error reply, which is fast, and concerns one disk or another node.
func isTransportError(err error) bool {
	_, isReply := errors.AsType[*errcode.Error](err)
	return err != nil && !isReply
}

// recordFailure marks a node as failed after a transport error.
func (r *Reader) recordFailure(ctx context.Context, a *attempt) {
	if a.err == nil || a.isInterrupted(ctx) {
		return
	}
	if a.kind == kindRemote {
		r.peerErrors.recordError(a.node.Name, a.err)
	}
	if !isTransportError(a.err) || a.kind == kindLocal || a.kind.isDirectory() {
		return
	}
	r.options.Peers.RecordStatus(a.node, peerstats.Failed)
	if a.kind == kindRemote {
		r.options.Link.ReportPeerFailure(a.node.Name)
		r.options.Link.WatchLink()
	}
}

// sendCall makes the call of an attempt, and stores its results there.
func (r *Reader) sendCall(ctx context.Context, query Query, a *attempt) (err error) {
	query.MaxWait = a.maxLatency
	request := a.newReadRequest(query)
	switch options := &r.options; a.kind {
	case kindLocal:
		a.record, err = options.Store.ReadNeedle(ctx, request)
	case kindHolder:
		a.record, a.isHot, err = rpc.CallRead(ctx, options.Client, a.node.Endpoint, protocol.ReadNeedle, request)
	case kindDecoder:
		a.record, a.isHot, err = rpc.CallRead(ctx, options.Client, a.node.Endpoint, protocol.DecodeNeedle, r.newDecodeRequest(request, query.Layout, a.location))
	case kindRemote:
		a.record, a.isHot, err = rpc.CallRead(ctx, options.Client, a.node.Endpoint, protocol.ReadFromSite, protocol.SiteReadRequest(query))
	case kindDistributor:
		a.record, a.isHot, err = rpc.CallRead(ctx, options.Client, a.node.Endpoint, protocol.ReadHotNeedle, protocol.SiteReadRequest(query))
	case kindDirectory:
		a.location, err = options.Routes.LookupNeedle(query.Needle)
	case kindPeerDirectory:
		err = options.Routes.CheckPeerTombstone(query.Needle)
	}
	return err
}

func (r *Reader) newDecodeRequest(read protocol.ReadRequest, layout needle.Layout, location routes.Location) protocol.DecodeRequest {
	request := protocol.NewDecodeRequest(read, &layout, *cmp.Or(location.Stripe, &cluster.Stripe{}))
	for index, holder := range location.Fragments {
		if holder != nil { // a holder that is marked down may have returned while its directory has no quorum
			request.Holders[index] = holder.Node.Endpoint
			request.IsImpaired[index] = r.rateSource(kindHolder, &holder.Node, holder.Health).isFaulty
		}
	}
	return request
}
