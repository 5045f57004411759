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
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/latency/requesttrace"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rangemap"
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

// group has what the client has learned of one Raft group.
type group struct {
	members *rpc.DirectoryClient
	// leaderIndex and readerIndex select the members that last served a write, and a scan.
	leaderIndex, readerIndex atomic.Int64
	// leaderAnsweredAt is when a write last got its answer, or nil.
	leaderAnsweredAt atomic.Pointer[time.Time]
	// base is the latest protocol.WriteBase.
	base          atomic.Pointer[protocol.WriteBase]
	route         *lookupRoute
	batcher       lookupBatcher
	lookupLimiter *limiter.Limiter
	// continuity is that of the latest protocol.TableWriteResponse.
	continuity atomic.Pointer[protocol.Continuity]
}

func (g *group) recordPosition(response protocol.TableWriteResponse) {
	g.continuity.Store(new(response.Continuity))
	g.base.Store(new(response.Base))
}

type groupMap = rangemap.Map[*group]

// newGroup keeps the leader of predecessor, which usually leads both halves of a split.
func newGroup(members *rpc.DirectoryClient, predecessor **group) *group {
	g := &group{members: members, route: newLookupRoute(members), lookupLimiter: newLookupLimiter()}
	g.readerIndex.Store(int64(rand.Int32()))
	g.recordPosition(protocol.TableWriteResponse{})
	if predecessor != nil {
		previous := *predecessor
		convertIndex := func(index *atomic.Int64) int64 {
			endpoints := previous.members.ListMembers()
			return int64(max(slices.Index(members.ListMembers(), endpoints[int(index.Load())%len(endpoints)]), 0))
		}
		g.base.Store(previous.base.Load())
		g.continuity.Store(previous.continuity.Load())
		g.leaderIndex.Store(convertIndex(&previous.leaderIndex))
		g.route.memberIndex.Store(convertIndex(&previous.route.memberIndex))
	}
	return g
}

// includesLiveLeader reports whether one of endpoints has just answered another write. Hedges to its followers would
// then only add to its overload.
func (g *group) includesLiveLeader(endpoints []cluster.Endpoint) bool {
	members, answeredAt := g.members.ListMembers(), g.leaderAnsweredAt.Load()
	return answeredAt != nil && time.Since(*answeredAt) < maxHedgeDelay && slices.Contains(endpoints, members[int(g.leaderIndex.Load())%len(members)])
}

// callPlan says where a call goes. A write has neither fallback nor policy.
type callPlan struct {
	// key selects the range in the maps of the call's site, and of the other one.
	key              []byte
	groups, fallback *groupMap
	policy           *hedge.Policy
	retriesLinkDown  bool
	// isLookup makes the lookupRoute select the first member in groups.
	isLookup bool
	// recordLatency, unless nil, takes key and the latency of the attempt that has answered.
	recordLatency func([]byte, time.Duration)
}

// isRetryable reports whether another member, or a later attempt, may answer better than with code.
func (p callPlan) isRetryable(code errcode.Code) bool {
	return code == errcode.Unavailable || code == errcode.NotLeader || code == errcode.Overloaded && p.policy != nil || code == errcode.LinkDown && p.retriesLinkDown
}

// memberRotation yields the members of a group in turn, from the preferred one on.
type memberRotation struct {
	groups           *groupMap
	group            *group
	members          *rpc.DirectoryClient
	firstIndex, turn int
	hint             rpc.LeaderHint
	// recordAnswer takes the index of the member that has answered.
	recordAnswer func(index int)
}

// updateRotation returns rotation, unless that is nil or groups has located the range anew.
func (p callPlan) updateRotation(rotation *memberRotation, groups *groupMap, flags protocol.Flags) *memberRotation {
	current := groups.FindGroup(p.key).State
	switch {
	case rotation != nil && (rotation.group == current || slices.Equal(rotation.members.ListMembers(), current.members.ListMembers())):
		return rotation
	case p.isLookup && groups == p.groups:
		rotation = current.route.newRotation()
	default:
		rotation = current.newRotation(flags)
	}
	rotation.groups, rotation.group = groups, current
	return rotation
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
	index, isHinted := r.hint.TakeIndex(endpoints)
	if !isHinted {
		index = (r.firstIndex + r.turn) % len(endpoints)
		r.turn++
	}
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

// isRangeNotHeld reports whether the process has not executed the request, because the map is outdated.
func isRangeNotHeld(err error) bool {
	refusal, isCoded := errors.AsType[*errcode.Error](err)
	return isCoded && refusal.Message == protocol.ErrRangeNotHeld.Error()
}

// boundedResponse names the range that has answered.
type boundedResponse interface{ GetBounds() protocol.RangeBounds }

// attemptLog describes a call for the log of slow requests. endpoint is the member that has last been called or has answered.
type attemptLog struct {
	methodName string
	count      int
	endpoint   cluster.Endpoint
	lastErr    error
}

func (a *attemptLog) describe() string {
	text := fmt.Sprintf("name table %s at %s in site %s", a.methodName, a.endpoint.Address, a.endpoint.Site)
	if a.count > 1 {
		text += fmt.Sprintf(" with %d attempts", a.count)
	}
	if a.lastErr != nil {
		text += fmt.Sprintf(" (%v)", a.lastErr)
	}
	return text
}

// callGroup calls members until one gives an answer that another could not improve, or ctx ends. isOnlyAttempt means
// that no other member can have executed the request.
func callGroup[Request any, Response boundedResponse](ctx context.Context, plan callPlan, method protocol.Method[Request, Response], request Request) (none Response, isOnlyAttempt bool, _ error) {
	type outcome struct {
		groups   *groupMap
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
	calledAt, attempts := time.Now(), attemptLog{methodName: method.Name}
	defer requesttrace.RecordStage(ctx, calledAt, attempts.describe)
	startAttempt := func(rotation *memberRotation) bool {
		if rotation.turn >= len(rotation.members.ListMembers()) || time.Since(calledAt) >= maxHedgeDelay {
			rotation.groups.StartRefresh(ctx, plan.key)
		}
		endpoint, index := rotation.takeMember()
		if slices.Contains(pending, endpoint) {
			return false
		}
		pending = append(pending, endpoint)
		attempts.count, attempts.endpoint = attempts.count+1, endpoint
		go func() {
			startedAt := time.Now()
			result := outcome{groups: rotation.groups, endpoint: endpoint, recordSuccess: func() {
				rotation.recordAnswer(index)
				if plan.recordLatency != nil {
					plan.recordLatency(plan.key, time.Since(startedAt))
				}
				if plan.policy != nil {
					plan.policy.RecordLatency(time.Since(startedAt))
				} else {
					rotation.group.leaderAnsweredAt.Store(new(time.Now()))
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

	rotation, hedgeDelay := plan.updateRotation(nil, plan.groups, method.Flags), maxHedgeDelay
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
			if method.Flags&protocol.LongPoll != 0 && len(pending) > 0 { // its outcome resets the timer
				continue
			}
			if rotation = plan.updateRotation(rotation, plan.groups, method.Flags); plan.policy == nil && rotation.group.includesLiveLeader(pending) {
				timer.Reset(maxHedgeDelay)
				continue
			}
			if (!needsToken || plan.policy.TakeTokens(1)) && !startAttempt(rotation) {
				timer.Reset(rotation.getRetryDelay(len(pending) > 0))
			} else {
				timer.Reset(maxHedgeDelay)
			}
			if needsToken = false; plan.fallback != nil && time.Since(calledAt) >= RemoteReadDelay {
				if fallback = plan.updateRotation(fallback, plan.fallback, method.Flags); fallback.turn <= int((time.Since(calledAt)-RemoteReadDelay)/maxHedgeDelay) {
					startAttempt(fallback)
				}
			}
		case result := <-outcomes:
			pending = slices.DeleteFunc(pending, func(endpoint cluster.Endpoint) bool { return endpoint == result.endpoint })
			code := errcode.GetCode(result.err)
			attempts.endpoint, attempts.lastErr = result.endpoint, cmp.Or(result.err, attempts.lastErr)
			switch {
			case code == errcode.NamesLost: // the other site may have them
				if lossErrBySite[result.endpoint.Site] = result.err; plan.fallback == nil || lossErrBySite[result.endpoint.Site.GetPeer()] != nil {
					return result.response, false, result.err
				}
			case code == errcode.Overloaded && plan.policy != nil && !plan.policy.TakeTokens(1): // retries would multiply the overload
				if needsToken = true; len(pending) > 0 {
					continue
				}
				return none, false, result.err
			case !plan.isRetryable(code):
				if result.recordSuccess(); result.err == nil {
					result.groups.RecordBounds(result.response.GetBounds())
				}
				return result.response, !hasUnknownOutcome && len(pending) == 0, result.err
			}
			if refusalTimeout == nil && plan.fallback != nil && result.groups == plan.groups && needsOtherSite(result.err) {
				refusalTimeout = time.After(refusedReadTimeout - time.Since(calledAt))
			}
			isMisdirected := code == errcode.NotLeader
			if isRangeNotHeld(result.err) {
				isMisdirected = true
				result.groups.StartRefresh(ctx, plan.key)
			}
			if lastErr == nil || !isMisdirected {
				lastErr = result.err
			}
			needsToken, hasUnknownOutcome = false, hasUnknownOutcome || !isMisdirected
			if rotation.hint.RecordError(result.err, rotation.members.ListMembers(), pending) {
				timer.Reset(0)
				continue
			}
			if address := errcode.GetLeaderHint(result.err); address != "" && !slices.Contains(rotation.members.ListAddresses(), address) {
				result.groups.StartRefresh(ctx, plan.key)
			}
			timer.Reset(rotation.getRetryDelay(len(pending) > 0))
		case <-refusalTimeout:
			return none, false, describeFailure(nil)
		case <-ctx.Done():
			return none, false, describeFailure(context.Cause(ctx))
		}
	}
}
