package names

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/latency/hedge"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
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

// Pair locates the two groups that own Ranges. Members is indexed by site.
type Pair struct {
	Ranges  protocol.HashRanges
	Members [2]*rpc.DirectoryClient
}

// Options are the dependencies of a Client.
type Options struct {
	// Directory is that of the gateway's site. The members of both directories hold the table.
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
}

// Client implements Table. It caches only buckets.
type Client struct {
	site                   cluster.Site
	pairs                  []*pairClient
	lookups, scans, writes *semaphore.Weighted
	retriesLinkDown        bool
	commitLinks            func(context.Context, []metadata.CopyLink) error
	getClusterVersion      func() cluster.Version
	// buckets may be nil.
	buckets *bucketCache
}

var _ Table = (*Client)(nil)

type pairClient struct {
	ranges protocol.HashRanges
	groups [2]group
	// bases has the latest protocol.WriteBase of each group.
	bases                    [2]atomic.Pointer[protocol.WriteBase]
	lookupPolicy, scanPolicy hedge.Policy
	route                    *lookupRoute
	witness                  *Witness
}

// NewClient returns a client for the one pair in the directory members' processes.
func NewClient(options Options) *Client {
	pair := Pair{Ranges: protocol.AllHashRanges}
	site := options.Directory.Site
	pair.Members[site], pair.Members[site.GetPeer()] = options.Directory, options.PeerDirectory
	client := NewClientForPairs(site, []Pair{pair}, options.Clock)
	client.retriesLinkDown, client.commitLinks = options.RetriesLinkDown, options.CommitLinks
	client.pairs[0].witness = cmp.Or(options.Witness, client.pairs[0].witness)
	if options.GetClusterVersion != nil {
		client.getClusterVersion = options.GetClusterVersion
	}
	return client
}

// NewClientForPairs returns a client in site. Each hash range must belong to one of pairs. leaseClock is Options.Clock.
func NewClientForPairs(site cluster.Site, pairs []Pair, leaseClock *clock.Clock) *Client {
	c := &Client{
		site: site, lookups: semaphore.NewWeighted(maxConcurrentLookups), scans: semaphore.NewWeighted(maxConcurrentScans),
		writes: semaphore.NewWeighted(maxConcurrentWrites), getClusterVersion: func() cluster.Version { return cluster.NewestVersion },
	}
	if leaseClock != nil {
		c.buckets = &bucketCache{clock: *leaseClock}
	}
	for _, pair := range pairs {
		client := &pairClient{
			ranges:       pair.Ranges,
			witness:      &Witness{},
			route:        newLookupRoute(pair.Members[site]),
			lookupPolicy: hedge.Policy{Quantile: hedge.ReadQuantile, MinDelay: 10 * time.Millisecond, Percent: 5, Burst: 20},
			scanPolicy:   hedge.Policy{Quantile: hedge.ReadQuantile, MinDelay: 100 * time.Millisecond, Percent: 5, Burst: 5},
		}
		for site, members := range pair.Members {
			client.groups[site].initialize(members)
			client.bases[site].Store(&protocol.WriteBase{})
		}
		c.pairs = append(c.pairs, client)
	}
	return c
}

func (c *Client) findPair(hash protocol.TableHash) *pairClient {
	return c.pairs[slices.IndexFunc(c.pairs, func(pair *pairClient) bool { return pair.ranges.ContainsHash(hash) })]
}

// readPair asks the other site too if this one has not answered within RemoteReadDelay.
func (c *Client) readPair(ctx context.Context, pair *pairClient, request protocol.TableRead) (protocol.TableReadResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	permits, plan := c.lookups, callPlan{group: &pair.groups[c.site], fallback: &pair.groups[c.site.GetPeer()], policy: &pair.lookupPolicy, route: pair.route}
	if request.Scan != nil {
		permits, plan.policy, plan.route = c.scans, &pair.scanPolicy, nil
	}
	if err := permits.Acquire(ctx, 1); err != nil {
		return protocol.TableReadResponse{}, fmt.Errorf("wait to read the name table: %w", err)
	}
	defer permits.Release(1)
	request.Ranges, request.RequiredVersion = pair.ranges, pair.witness.getRecord().Version
	response, _, err := callGroup(ctx, plan, protocol.ReadTable, request)
	if err == nil && plan.route != nil {
		plan.route.recordLeader(response.LeaderAddress)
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
	outcome, err := c.sendWrite(ctx, request, batch)
	if err == nil && len(outcome.RepeatLinks) > 0 && c.commitLinks != nil {
		err = c.commitLinks(ctx, outcome.RepeatLinks)
	}
	return outcome, err
}

func (c *Client) sendWrite(ctx context.Context, request protocol.TableWrite, batch []protocol.TableWrite) (none protocol.WriteOutcome, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := c.writes.Acquire(ctx, 1); err != nil {
		return none, &PendingWriteError{cause: fmt.Errorf("wait to write the name table: %w", err)}
	}
	defer c.writes.Release(1)
	pair, home := c.findPair(request.Hash), request.Hash.GetHomeSite()
	request.RequiredVersion = pair.witness.getRecord().Version
	_, _ = rand.Read(request.ID.Nonce[:]) // never fails
	for request.ID.Base = *pair.bases[home].Load(); ; {
		response, isOnlyAttempt, err := callWrite(ctx, callPlan{group: &pair.groups[home], retriesLinkDown: c.retriesLinkDown}, request, batch)
		if err != nil {
			return none, &PendingWriteError{cause: err, Write: PendingWrite{ID: request.ID, Hash: request.Hash}}
		}
		pair.bases[home].Store(&response.Base)
		if err := pair.witness.recordWrite(ctx, response); err != nil && !response.IsBaseStale && response.Outcome.HasEffect() {
			return none, &PendingWriteError{cause: err, Write: PendingWrite{ID: request.ID, Hash: request.Hash}}
		}
		switch {
		case response.Outcome.IsTableFull:
			return none, ErrTableFull
		case !response.IsBaseStale:
			return response.Outcome, nil
		case !isOnlyAttempt && request.ID.Base.Incarnation != 0:
			return none, ErrReceiptLost
		}
		request.ID.Base = response.Base
	}
}

func callWrite(ctx context.Context, plan callPlan, request protocol.TableWrite, batch []protocol.TableWrite) (_ protocol.TableWriteResponse, isOnlyAttempt bool, _ error) {
	if len(batch) == 0 {
		return callGroup(ctx, plan, protocol.WriteTable, request)
	}
	return callGroup(ctx, plan, protocol.WriteTableBatch, protocol.TableBatch{Write: request, Transactions: batch})
}
