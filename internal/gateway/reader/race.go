package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/rpc"
)

const (
	// After callTimeout a read goes on to its next source, whatever the hedge budget, unless the site is congested.
	callTimeout = 2 * time.Second
	readTimeout = 5 * time.Second
	// drainTimeout is how long a call may go on. Cancelling it closes its connection, and an overloaded source that
	// had to repeat a handshake for each late call would never catch up.
	drainTimeout = 10 * time.Second
	// timeoutTransferFactor extends the timeouts by this multiple of the transfer time, which allows 4 MB/s.
	timeoutTransferFactor = 25
)

var (
	errReadTimeout = &rpc.Error{Code: rpc.CodeUnavailable, Message: "no source answered in time"}
	errQueueFull   = &rpc.Error{Code: rpc.CodeOverloaded, Message: "too many reads are waiting for the source"}
)

// attempt is one call. Its goroutine sets the outcome before it sends the attempt to the race.
type attempt struct {
	source
	startedAt  time.Time
	maxWait    time.Duration
	isFinished bool

	record   buffer.Ref
	location routes.Location
	latency  time.Duration
	err      error
}

// race is one read that has to wait for a disk or the network. It calls its sources in order: the next one at
// once after a failure, and, within the hedge budget, when the last one is overdue.
type race struct {
	reader  *Reader
	query   Query
	request rpc.ReadRequest
	scope   scope
	// timeout applies to each call. maxWait is the same, unless the other site has asked for less.
	timeout, maxWait time.Duration

	location routes.Location
	plan     []source
	attempts []*attempt
	running  int
	outcomes chan *attempt
	ended    chan struct{}
	// overloadLatency is set once a live holder has had no room for the read.
	overloadLatency time.Duration
	// failure is the most telling error so far.
	failure error
}

// raceSources fills result from the first source whose bytes verify.
func (r *Reader) raceSources(ctx context.Context, query Query, allowed scope, result *Result) error {
	now := time.Now()
	c := &race{
		reader: r, query: query, request: query.newReadRequest(), scope: allowed,
		location: r.options.Routes.LocateNeedle(query.Needle),
		outcomes: make(chan *attempt), ended: make(chan struct{}), failure: rpc.ErrNotHeld,
	}
	defer close(c.ended)
	c.timeout = callTimeout + timeoutTransferFactor*getTransferTime(c.request.Length)
	c.maxWait = min(cmp.Or(query.MaxWait, c.timeout), c.timeout)
	c.plan = r.planSources(c.location, allowed, now)
	baseDelay := r.steering.beginRead()
	deadline := now.Add(readTimeout + timeoutTransferFactor*getTransferTime(c.request.Length))
	c.startNext(now)
	timer := time.NewTimer(c.getHedgeDelay(baseDelay))
	defer timer.Stop()
	for c.running > 0 {
		select {
		case finished := <-c.outcomes:
			if isDecided, err := c.handleOutcome(finished, result); isDecided {
				return err
			}
			if rpc.GetCode(finished.err) != rpc.CodeBusy || !c.isWaitingAfterRefusal() {
				c.startNext(time.Now())
			}
		case <-timer.C:
			if now = time.Now(); now.After(deadline) {
				return errReadTimeout
			}
			if c.isNextDue(now) {
				c.startNext(now)
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		timer.Reset(c.getHedgeDelay(baseDelay))
	}
	return fmt.Errorf("every source failed: %w", c.failure)
}

// isNextDue decides, when the last call is overdue, whether the next source is called too.
func (c *race) isNextDue(now time.Time) bool {
	if len(c.plan) == 0 {
		return false
	}
	var reading []source
	isTimedOut := true
	for _, a := range c.attempts {
		if !a.isFinished && !a.kind.isDirectory() {
			reading, isTimedOut = append(reading, a.source), isTimedOut && now.Sub(a.startedAt) >= c.timeout
		}
	}
	switch next := c.plan[0].kind; {
	case next.isDirectory() || len(reading) == 0: // adds no second read of the same bytes
		return true
	case !next.isDirect() && !isTimedOut && c.reader.areHoldersBusy(reading, now):
		return false
	case isTimedOut && !c.reader.steering.isCongested(now):
		return true
	default:
		return c.reader.takeHedge(next)
	}
}

// getHedgeDelay returns the time that the last call gets before the next source is called.
func (c *race) getHedgeDelay(baseDelay time.Duration) time.Duration {
	if len(c.plan) == 0 || len(c.attempts) == 0 {
		return callTimeout / 4
	}
	delay := baseDelay
	switch last := c.attempts[len(c.attempts)-1]; {
	case last.kind.isDegraded():
		// A degraded read takes a round trip over the link, or several local ones.
		delay = max(delay, min(2*(baseDelay+last.rating.latency), maxHedgeDelay))
	case c.plan[0].kind.isDirectory():
		delay = callTimeout / 4
	case !last.isFinished && last.refusedWait > 0:
		// Both replicas have a queue, and this one has accepted the read with a wait of up to maxWait.
		delay += min(last.maxWait, callTimeout/4)
	case !last.isFinished:
		// A source that was as slow a moment ago is more likely busy than paused, and a hedge would only add load.
		delay = max(delay, min(last.peakLatency*3/2, callTimeout/4))
	}
	return delay + getTransferTime(c.request.Length)
}

// startNext calls the first source of the plan that has room.
func (c *race) startNext(now time.Time) {
	for len(c.plan) > 0 {
		next := c.plan[0]
		c.plan = c.plan[1:]
		if next.kind == kindRemote && c.mustSpareLink(next, now) {
			continue
		}
		if next.kind.isDirectory() || c.reader.steering.beginCall(next.getAddress(), next.kind.isDirect(), c.request.Length, now) {
			started := &attempt{source: next, startedAt: now, maxWait: c.getMaxWait(next, now)}
			c.attempts = append(c.attempts, started)
			c.running++
			go c.runAttempt(started, c.location)
			return
		}
		c.failure = errQueueFull
		if next.kind.isDirect() && !next.hasFailed {
			c.overloadLatency = max(next.latency, maxQueueDelay)
		}
		if next.kind.isDirect() && next.rank <= rankBusy {
			// The source is no slower than the others, so the site is overloaded. Costlier paths would add to that.
			c.plan = slices.DeleteFunc(c.plan, func(s source) bool { return !s.kind.isDirect() })
		}
	}
}

// mustSpareLink keeps an overloaded gateway's late reads in its site: a few percent of them would fill the link, which
// uploads need. Reads still cross it if their holders have failed, or have all refused them for a busy disk.
func (c *race) mustSpareLink(remote source, now time.Time) bool {
	_, hasAlternative := c.getAlternativeLatency(remote, now)
	isRefused := c.running == 0 && len(c.plan) > 0 && c.plan[0].refusedWait > 0
	return hasAlternative && !isRefused && c.reader.options.IsOverloaded()
}

func (c *race) runAttempt(a *attempt, location routes.Location) {
	r := c.reader
	switch a.kind {
	case kindDirectory:
		a.location, a.err = r.options.Routes.LookupNeedle(c.query.Needle)
	case kindPeerDirectory:
		a.err = r.options.Routes.CheckPeerTombstone(c.query.Needle)
	default:
		a.record, a.err = c.callSource(a, location)
		now := time.Now()
		if rpc.GetCode(a.err) == rpc.CodeBusy {
			r.steering.endRefusedCall(a.getAddress(), a.maxWait, now)
			break
		}
		a.latency = now.Sub(a.startedAt) - getTransferTime(c.request.Length)
		// A decoder or remote peer that replies with an error is reporting on other machines.
		_, isReply := errors.AsType[*rpc.Error](a.err)
		hasFailed := !isAnswer(a.err) && (a.kind.isDirect() || !isReply)
		r.steering.endCall(a.getAddress(), a.latency, hasFailed, now)
		if a.kind == kindRemote && hasFailed {
			r.options.Link.ReportPeerFailure(a.node.Name)
			r.options.Link.WatchLink()
		}
	}
	select {
	case c.outcomes <- a:
	case <-c.ended:
		a.record.Release()
	}
}

func (c *race) callSource(a *attempt, location routes.Location) (record buffer.Ref, err error) {
	options := &c.reader.options
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout+timeoutTransferFactor*getTransferTime(c.request.Length))
	defer cancel()
	read, query := c.request, rpc.SiteReadRequest(c.query)
	read.MaxWait, query.MaxWait = a.maxWait, a.maxWait
	switch a.kind {
	case kindLocal:
		return options.Store.ReadNeedle(ctx, read)
	case kindHolder:
		_, record, err = rpc.ReadNeedle.CallPayload(ctx, options.Client, a.node.Endpoint, read)
	case kindDecoder:
		request := rpc.DecodeRequest{Read: read, Layout: &c.query.Layout, Holders: listFragmentHolders(location)}
		_, record, err = rpc.DecodeNeedle.CallPayload(ctx, options.Client, a.node.Endpoint, request)
	default:
		_, record, err = rpc.ReadFromSite.CallPayload(ctx, options.Client, a.node.Endpoint, query)
	}
	return record, err
}

// handleOutcome reports whether the read has its answer: verified bytes in result, or rpc.ErrDeleted.
func (c *race) handleOutcome(a *attempt, result *Result) (isDecided bool, err error) {
	r := c.reader
	a.isFinished = true
	c.running--
	code := rpc.GetCode(a.err)
	if a.kind.isDirect() {
		r.options.Peers.RecordCall(a.node.Endpoint.Site, a.node.Name, !isAnswer(a.err))
	}
	switch {
	case code == rpc.CodeDeleted:
		return true, rpc.ErrDeleted
	case a.kind.isDirectory():
		if a.kind == kindDirectory && a.err == nil {
			c.replanSources(a.location)
		}
		return false, nil
	case a.err == nil:
		if c.failure = c.query.verifyRecord(a.record, result); c.failure == nil {
			c.recordWinner(a)
			return true, nil
		}
		r.reportBadNeedle(a.source, c.query.Needle, c.failure)
	case code == rpc.CodeBusy:
		c.failure = a.err
		c.handleRefusal(a)
		return false, nil
	case code == rpc.CodeNotHeld && a.kind != kindRemote:
		c.advanceLookup()
	default:
		c.failure = a.err
	}
	r.metrics.failures[a.kind].Inc()
	return false, nil
}

// advanceLookup puts the directory ahead of the degraded paths, because the route has proved stale.
func (c *race) advanceLookup() {
	if index := slices.IndexFunc(c.plan, func(s source) bool { return s.kind == kindDirectory }); index >= 0 {
		c.plan[index].rank = rankLookup
		slices.SortStableFunc(c.plan, compareSources)
	}
}

// replanSources continues with a fresh location, without the sources that were already called.
func (c *race) replanSources(location routes.Location) {
	c.location = location
	c.plan = slices.DeleteFunc(c.reader.planSources(location, c.scope, time.Now()), func(s source) bool {
		return slices.ContainsFunc(c.attempts, func(a *attempt) bool {
			return a.kind == s.kind && (!a.isFinished || rpc.GetCode(a.err) != rpc.CodeBusy) && (s.node == nil || a.node.Endpoint == s.node.Endpoint)
		})
	})
}

func (c *race) recordWinner(winner *attempt) {
	r := c.reader
	r.metrics.reads[winner.kind].Inc()
	if winner.kind.isDirect() && c.request.Length > 0 {
		r.steering.recordWin(winner.latency)
	}
	for _, earlier := range c.attempts[:slices.Index(c.attempts, winner)] {
		if earlier.kind.isDirect() && !earlier.isFinished {
			r.options.Peers.RecordCall(earlier.node.Endpoint.Site, earlier.node.Name, true)
			if earlier.kind == kindHolder {
				r.options.Peers.ProbeStore(earlier.node.Name, earlier.node.Endpoint, winner.latency)
			}
		}
	}
}
