package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/latency/hedge"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// maxHedgeDelay is how long a member may be silent before the next one is called, whatever the budget.
	maxHedgeDelay = 300 * time.Millisecond
	// roundDelay is the mean delay before members that have all been tried are called again.
	roundDelay = 100 * time.Millisecond
	// RemoteReadDelay is how long a read stays within the site. It outlasts a transfer of leadership.
	RemoteReadDelay = 500 * time.Millisecond
	// refusedReadTimeout ends a read that only the other site could serve. It is below the balancers' 3 s.
	refusedReadTimeout = 2 * time.Second
)

// group locates the members of one Raft group.
type group struct {
	members *rpc.DirectoryClient
	// leaderIndex and readerIndex select the members that last served a write, and a read that has no lookupRoute.
	leaderIndex, readerIndex atomic.Int64
	// leaderAnsweredAt is when a write last got its answer, or nil.
	leaderAnsweredAt atomic.Pointer[time.Time]
}

func (g *group) initialize(members *rpc.DirectoryClient) {
	g.members = members
	g.readerIndex.Store(int64(rand.Int32()))
}

// includesLiveLeader reports whether one of endpoints has just answered another write. Hedges to its followers would
// then only add to its overload.
func (g *group) includesLiveLeader(endpoints []cluster.Endpoint) bool {
	members, answeredAt := g.members.ListMembers(), g.leaderAnsweredAt.Load()
	return answeredAt != nil && time.Since(*answeredAt) < maxHedgeDelay && slices.Contains(endpoints, members[int(g.leaderIndex.Load())%len(members)])
}

// callPlan says where a call goes. A write has neither fallback nor policy.
type callPlan struct {
	group, fallback *group
	policy          *hedge.Policy
	retriesLinkDown bool
	// route, unless nil, selects the first member of group.
	route *lookupRoute
}

// isRetryable reports whether another member, or a later attempt, may answer better than with code.
func (p callPlan) isRetryable(code errcode.Code) bool {
	return code == errcode.Unavailable || code == errcode.NotLeader || code == errcode.Overloaded && p.policy != nil || code == errcode.LinkDown && p.retriesLinkDown
}

// memberRotation yields the members of a group in turn, from the preferred one on.
type memberRotation struct {
	members          *rpc.DirectoryClient
	firstIndex, turn int
	// recordAnswer takes the index of the member that has answered.
	recordAnswer func(index int)
}

func (p callPlan) newRotation(flags protocol.Flags) *memberRotation {
	if p.route != nil {
		return p.route.newRotation()
	}
	return p.group.newRotation(flags)
}

func (g *group) newRotation(flags protocol.Flags) *memberRotation {
	preferredIndex := &g.readerIndex
	if flags&protocol.LeaderOnly != 0 {
		preferredIndex = &g.leaderIndex
	}
	return &memberRotation{members: g.members, firstIndex: int(preferredIndex.Load()), recordAnswer: func(index int) { preferredIndex.Store(int64(index)) }}
}

func (r *memberRotation) takeMember() (_ cluster.Endpoint, index int) {
	endpoints := r.members.ListMembers()
	index = (r.firstIndex + r.turn) % len(endpoints)
	r.turn++
	return endpoints[index], index
}

// getRetryDelay is zero until a round of the members is complete.
func (r *memberRotation) getRetryDelay(isCallPending bool) time.Duration {
	if r.turn%len(r.members.ListMembers()) != 0 {
		return 0
	}
	if isCallPending {
		return maxHedgeDelay // the callers of a busy leader would otherwise keep the followers busy too
	}
	return roundDelay/2 + rand.N(roundDelay)
}

// needsOtherSite reports whether a group's refusal lasts until it has the other site's rows.
func needsOtherSite(err error) bool {
	refusal, isCoded := errors.AsType[*errcode.Error](err)
	return isCoded && (refusal.Code == errcode.NamesLost || refusal.Message == protocol.ErrTableNotMerged.Error())
}

// callGroup calls members until one gives an answer that another could not improve, or ctx ends. isOnlyAttempt means
// that no other member can have executed the request.
func callGroup[Request, Response any](ctx context.Context, plan callPlan, method protocol.Method[Request, Response], request Request) (none Response, isOnlyAttempt bool, _ error) {
	type outcome struct {
		endpoint cluster.Endpoint
		response Response
		err      error
		// recordSuccess makes the member the preferred one.
		recordSuccess func()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	var pending []cluster.Endpoint
	startAttempt := func(rotation *memberRotation) bool {
		endpoint, index := rotation.takeMember()
		if slices.Contains(pending, endpoint) {
			return false
		}
		pending = append(pending, endpoint)
		go func() {
			startedAt := time.Now()
			result := outcome{endpoint: endpoint, recordSuccess: func() {
				rotation.recordAnswer(index)
				if plan.policy != nil {
					plan.policy.RecordLatency(time.Since(startedAt))
				} else {
					plan.group.leaderAnsweredAt.Store(new(time.Now()))
				}
			}}
			result.response, result.err = rpc.Call(ctx, rotation.members.Client, endpoint, method, request)
			select {
			case outcomes <- result:
			case <-ctx.Done():
			}
		}()
		return true
	}

	startedAt, rotation, hedgeDelay := time.Now(), plan.newRotation(method.Flags), maxHedgeDelay
	if plan.policy != nil {
		hedgeDelay = min(plan.policy.GetDelay(), maxHedgeDelay)
	}
	startAttempt(rotation)
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	var fallback *memberRotation
	var lastErr error
	var lossErrBySite [2]error
	var refusalTimeout <-chan time.Time
	describeFailure := func(cause error) error {
		return fmt.Errorf("%s: no member of the name table answered: %w", method.Name, errors.Join(cause, cmp.Or(cmp.Or(lossErrBySite[:]...), lastErr)))
	}
	for needsToken, hasUnknownOutcome := plan.policy != nil, false; ; {
		select {
		case <-timer.C:
			if plan.policy == nil && plan.group.includesLiveLeader(pending) {
				timer.Reset(maxHedgeDelay)
				continue
			}
			if (!needsToken || plan.policy.TakeTokens(1)) && !startAttempt(rotation) {
				timer.Reset(rotation.getRetryDelay(len(pending) > 0))
			} else {
				timer.Reset(maxHedgeDelay)
			}
			if needsToken = false; plan.fallback != nil && time.Since(startedAt) >= RemoteReadDelay {
				if fallback == nil {
					fallback = plan.fallback.newRotation(method.Flags)
				}
				if fallback.turn <= int((time.Since(startedAt)-RemoteReadDelay)/maxHedgeDelay) {
					startAttempt(fallback)
				}
			}
		case result := <-outcomes:
			pending = slices.DeleteFunc(pending, func(endpoint cluster.Endpoint) bool { return endpoint == result.endpoint })
			code := errcode.GetCode(result.err)
			if code == errcode.NamesLost { // the other site may have them
				if lossErrBySite[result.endpoint.Site] = result.err; plan.fallback == nil || lossErrBySite[result.endpoint.Site.GetPeer()] != nil {
					return result.response, false, result.err
				}
			} else if !plan.isRetryable(code) {
				result.recordSuccess()
				return result.response, !hasUnknownOutcome && len(pending) == 0, result.err
			}
			if refusalTimeout == nil && plan.fallback != nil && result.endpoint.Site == plan.group.members.Site && needsOtherSite(result.err) {
				refusalTimeout = time.After(refusedReadTimeout - time.Since(startedAt))
			}
			if lastErr == nil || code != errcode.NotLeader {
				lastErr = result.err
			}
			needsToken, hasUnknownOutcome = false, hasUnknownOutcome || code != errcode.NotLeader
			timer.Reset(rotation.getRetryDelay(len(pending) > 0))
		case <-refusalTimeout:
			return none, false, describeFailure(nil)
		case <-ctx.Done():
			return none, false, describeFailure(context.Cause(ctx))
		}
	}
}
