package names

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/latency/hedge"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/transport/rangemap"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// callTimeout outlasts an election.
	callTimeout = 5 * time.Second
	// conflictTimeout ends an operation that concurrent writes make start over again and again.
	conflictTimeout = 2 * callTimeout
	// Together these leave a quarter of a connection's calls to the directory, which shares it.
	maxConcurrentLookups = 256
	maxConcurrentScans   = 64
	maxConcurrentWrites  = 448
)

// ErrReceiptLost follows a rollback or a rebuild of the home group, or a million later writes.
var ErrReceiptLost = errors.New("the name table no longer knows whether an earlier attempt of the write took effect")

// rangeExceededError refuses a batch with keys of several ranges. No attempt was executed.
type rangeExceededError struct{ bounds protocol.RangeBounds }

func (rangeExceededError) Error() string { return "the batch has keys of several ranges" }

// Options are the dependencies of a Client.
type Options struct {
	// Directory is that of the gateway's site.
	Directory, PeerDirectory *rpc.DirectoryClient
	// Witness is the node's. If it is nil, the client remembers only its own writes.
	Witness *Witness
	// RetriesLinkDown repeats a write that the other site has not confirmed, as during its election. It is for callers
	// that cancel their writes when the link is cut.
	RetriesLinkDown bool
	// CommitLinks, unless nil, gets protocol.WriteOutcome.RepeatLinks, which only the home site is known to have.
	CommitLinks func(context.Context, []metadata.CopyLink) error
	// Clock, unless nil, enables the cache of buckets.
	Clock *clock.Clock
	// GetClusterVersion returns a lower bound of the committed version. If it is nil, the client assumes the newest.
	GetClusterVersion func() cluster.Version
	// GetTime dates multipart uploads and sweeps. If it is nil, the client uses time.Now.
	GetTime func() time.Time
	// GetLinkRoundTrip, unless nil, enables the calls that save a round trip on a long link.
	GetLinkRoundTrip func() time.Duration
	// MaxQueueDelay is how long the lookup of a name may wait for a saturated group. Zero refuses none.
	MaxQueueDelay time.Duration
}

// Client implements Table. It caches only buckets.
type Client struct {
	site cluster.Site
	// groups is indexed by site.
	groups                   [2]*groupMap
	witness                  *Witness
	lookupPolicy, scanPolicy hedge.Policy
	lookups, scans, writes   *semaphore.Weighted
	maxQueueDelay            time.Duration
	retriesLinkDown          bool
	commitLinks              func(context.Context, []metadata.CopyLink) error
	getClusterVersion        func() cluster.Version
	getTime                  func() time.Time
	// getLinkRoundTrip and buckets may be nil.
	getLinkRoundTrip func() time.Duration
	buckets          *bucketCache
}

var _ Table = (*Client)(nil)

// NewClient returns a client, which locates the table's ranges when it needs them.
func NewClient(options Options) *Client {
	c := &Client{
		site: options.Directory.Site, witness: cmp.Or(options.Witness, &Witness{}),
		lookups: semaphore.NewWeighted(maxConcurrentLookups), scans: semaphore.NewWeighted(maxConcurrentScans), writes: semaphore.NewWeighted(maxConcurrentWrites),
		lookupPolicy:    hedge.Policy{Quantile: hedge.ReadQuantile, MinDelay: 10 * time.Millisecond, Percent: 5, Burst: 20},
		scanPolicy:      hedge.Policy{Quantile: hedge.ReadQuantile, MinDelay: 100 * time.Millisecond, Percent: 5, Burst: 5},
		retriesLinkDown: options.RetriesLinkDown, commitLinks: options.CommitLinks, getClusterVersion: options.GetClusterVersion,
		getLinkRoundTrip: options.GetLinkRoundTrip, maxQueueDelay: options.MaxQueueDelay,
	}
	c.groups[c.site], c.groups[c.site.GetPeer()] = rangemap.New(options.Directory, newGroup), rangemap.New(options.PeerDirectory, newGroup)
	if options.Clock != nil {
		c.buckets = &bucketCache{clock: *options.Clock}
	}
	if c.getTime = options.GetTime; c.getTime == nil {
		c.getTime = time.Now
	}
	if c.getClusterVersion == nil {
		c.getClusterVersion = func() cluster.Version { return cluster.NewestVersion }
	}
	return c
}

// readRange reads from the range that has ownerKey. It asks the other site too if this one has not answered within RemoteReadDelay.
func (c *Client) readRange(ctx context.Context, ownerKey []byte, request protocol.TableRead) (protocol.TableReadResponse, error) {
	return c.readGroups(ctx, c.groups[c.site], c.groups[c.site.GetPeer()], ownerKey, request)
}

// readGroups is readRange for the groups of one site. fallback may be nil.
func (c *Client) readGroups(ctx context.Context, groups, fallback *groupMap, ownerKey []byte, request protocol.TableRead) (protocol.TableReadResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	permits, plan := c.lookups, callPlan{key: ownerKey, groups: groups, fallback: fallback, policy: &c.lookupPolicy, isLookup: true, recordLatency: c.recordLookupLatency}
	if request.Scan != nil {
		permits, plan.policy, plan.isLookup, plan.recordLatency = c.scans, &c.scanPolicy, false, nil
	}
	if err := permits.Acquire(ctx, 1); err != nil {
		return protocol.TableReadResponse{}, fmt.Errorf("wait to read the name table: %w", err)
	}
	defer permits.Release(1)
	request.Key, request.Ranges = ownerKey, protocol.AllHashRanges
	request.WitnessedKey, request.RequiredVersion = c.witness.findRequirement(ownerKey)
	response, _, err := callGroup(ctx, plan, protocol.ReadTable, request)
	if err == nil && plan.isLookup {
		plan.groups.FindGroup(ownerKey).State.route.recordLeader(response.LeaderAddress)
	}
	return response, err
}

// writeRows returns the one-based index of the first false condition, or zero if the write has taken effect.
func (c *Client) writeRows(ctx context.Context, request protocol.TableWrite) (failedCondition int, _ error) {
	outcome, err := c.writeLinkedRows(ctx, request, nil)
	return outcome.FailedCondition, err
}

// writeLinkedRows returns the outcome also if the commit of its links fails.
func (c *Client) writeLinkedRows(ctx context.Context, request protocol.TableWrite, batch []protocol.TableWrite) (protocol.WriteOutcome, error) {
	response, err := c.sendWrite(ctx, request, batch)
	outcome := response.Outcome
	if err == nil && len(outcome.RepeatLinks) > 0 && c.commitLinks != nil {
		err = c.commitLinks(ctx, outcome.RepeatLinks)
	}
	return outcome, err
}

func (c *Client) sendWrite(ctx context.Context, request protocol.TableWrite, batch []protocol.TableWrite) (none protocol.TableWriteResponse, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := c.writes.Acquire(ctx, 1); err != nil {
		return none, &PendingWriteError{cause: fmt.Errorf("wait to write the name table: %w", err)}
	}
	defer c.writes.Release(1)
	request.WitnessedKey, request.RequiredVersion = c.witness.findRequirement(request.Key)
	request.Append = findOfferedAppend(ctx, request.Rows)
	executors := c.groups[getExecutedWrite(request).Hash.GetHomeSite()]
	_, _ = rand.Read(request.ID.Nonce[:]) // never fails
	request.ID.Base = *executors.FindGroup(request.Key).State.base.Load()
	for isRefusing := false; ; {
		result := c.callWrite(ctx, request, batch)
		response, isOnlyAttempt := result.response, result.isOnlyAttempt && !isRefusing
		if result.err != nil {
			return none, c.newPendingWriteError(result.err, getExecutedWrite(request))
		}
		if c.groups[request.Hash.GetHomeSite()].FindGroup(request.Key).State.recordPosition(response); response.DelegateBase.Incarnation != 0 {
			executors.FindGroup(request.Key).State.base.Store(new(response.DelegateBase))
		}
		if err := c.witness.recordWrite(ctx, response); err != nil && !response.IsBaseStale && !response.IsDeclined && response.Outcome.HasEffect() {
			return none, c.newPendingWriteError(err, getExecutedWrite(request))
		}
		switch {
		case response.IsDeclined && !isOnlyAttempt:
			request, isRefusing = newOfferRefusal(request), true
			continue
		case response.IsDeclined, response.Outcome.FailedCondition == protocol.AppendIsUnconfirmed:
			return none, NewUnsentWriteError(ErrOfferDeclined)
		case response.Outcome.IsTableFull:
			return none, ErrTableFull
		case response.Outcome.FailedCondition == protocol.BindingIsCancelled:
			return none, NewUnsentWriteError(ErrBindingCancelled)
		case response.ExceedsRange:
			return none, NewUnsentWriteError(rangeExceededError{response.Bounds})
		case !response.IsBaseStale:
			return response, nil
		case !isOnlyAttempt && request.ID.Base.Incarnation != 0:
			return none, ErrReceiptLost
		}
		request.ID.Base = cmp.Or(response.DelegateBase, response.Base)
	}
}

// writeResult has the results of callGroup.
type writeResult struct {
	response      protocol.TableWriteResponse
	isOnlyAttempt bool
	err           error
}

func (c *Client) callWrite(ctx context.Context, request protocol.TableWrite, batch []protocol.TableWrite) writeResult {
	home := request.Hash.GetHomeSite()
	plan := callPlan{key: request.Key, groups: c.groups[home], retriesLinkDown: c.retriesLinkDown}
	request.IsAwaited = home != c.site && c.TakesOffers()
	call := func(ctx context.Context) (result writeResult) {
		if len(batch) == 0 {
			result.response, result.isOnlyAttempt, result.err = callGroup(ctx, plan, protocol.WriteTable, request)
		} else {
			result.response, result.isOnlyAttempt, result.err = callGroup(ctx, plan, protocol.WriteTableBatch, protocol.TableBatch{Write: request, Transactions: batch})
		}
		return result
	}
	if request.IsAwaited {
		return c.awaitEitherSite(ctx, request, call)
	}
	return call(ctx)
}
