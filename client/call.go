package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	initialBackoff = 10 * time.Millisecond
	maxBackoff     = 2 * time.Second
	// maxRetryAfter is the longest wait within a call. A longer Retry-After ends it.
	maxRetryAfter = time.Minute
)

// call chooses gateways and paces attempts for one Put, Get, Head or Delete. It is not safe for concurrent use.
type call struct {
	client   *Client
	holders  [siteCount][]string
	usedURLs []string
	isWrite  bool
	// pinnedSite, if set, may have stored the upload.
	pinnedSite *int
	// mayBeComplete is set once a resumable upload has sent its last bytes.
	mayBeComplete bool
	// notBefore is when each site may be tried again, as its Retry-After demands.
	notBefore    [siteCount]time.Time
	failureCount int
	// answerCount is the client's at the last refusal of a batch call.
	answerCount uint64
	// fallbackStreak counts the latest consecutive picks of configured gateways in the fallback site.
	fallbackStreak int
	// hasFreeRetry is set after a reroute or the failure of a location hint, which use up no attempt.
	hasFreeRetry bool
	// reroutedSite, if set, keeps a read in the site whose gateway has referred it to another.
	reroutedSite *int
	// writeHedges is nil unless the call is a write that may be hedged, which it has been hedgeCount times.
	writeHedges *writeHedges
	hedgeCount  int
	// monitor belongs to the running attempt. nextGateway, if set, has answered the probe that ended the last one.
	monitor     *overdueMonitor
	nextGateway *gateway
	// hasSlot is set while the call has a slot of queue, for which it began to wait at queuedAt.
	queue    *callQueue
	hasSlot  bool
	queuedAt time.Time
	// hasOutageSlot is set while the call has a slot of linkHealth.
	hasOutageSlot bool
}

// clone returns a copy that another goroutine may read.
func (c *call) clone() call {
	copied := *c
	copied.usedURLs = slices.Clone(c.usedURLs)
	return copied
}

// pickGateway prefers one site for two requests and then alternates, so that a dark site with many gateways does not
// use up the attempts. It takes the other site if only that one is healthy, or may be tried sooner.
func (c *call) pickGateway() gateway {
	gateways := c.client.gateways
	if next := c.nextGateway; next != nil {
		c.nextGateway = nil
		return c.markUsed(*next)
	}
	if c.pinnedSite != nil && 2*len(c.usedURLs) < c.client.options.MaxAttempts {
		pinned := gateways.pickInSite(*c.pinnedSite, c.isWrite, nil, c.usedURLs)
		return c.markUsed(pinned)
	}
	preferred := gateways.pickInSite(nearestSite, c.isWrite, c.holders[nearestSite], c.usedURLs)
	if len(gateways.urls[fallbackSite]) == 0 {
		return c.markUsed(preferred)
	}
	other := gateways.pickInSite(fallbackSite, c.isWrite, c.holders[fallbackSite], c.usedURLs)
	isPreferredHealthy, isOtherHealthy := preferred.state == stateHealthy, other.state == stateHealthy
	share, count := c.client.getNearestShare(), len(c.usedURLs)
	// A dark site with many gateways always has an untried one, which looks healthy.
	if !c.isWrite && c.fallbackStreak >= 2 && c.notBefore[fallbackSite].IsZero() && c.getDelay(preferred) <= maxBackoff {
		return c.markUsed(preferred)
	}
	isFallbackDown := c.client.getSiteShare(fallbackSite) == 0
	if c.isWrite && (share == 0) != isFallbackDown { // a write gains nothing from a site that is down, and the probes find its return
		if isFallbackDown {
			return c.markUsed(preferred)
		}
		return c.markUsed(other)
	}
	isOtherHealthy = isOtherHealthy && (share == 0 || !isFallbackDown)
	if share == 0 || count == 0 && !c.startsInNearestSite(share) || count > 0 && count%2 == 0 {
		preferred, isPreferredHealthy, other, isOtherHealthy = other, isOtherHealthy, preferred, isPreferredHealthy && share > 0
	}
	if isOtherHealthy && (!isPreferredHealthy || c.getDelay(other) < c.getDelay(preferred)) {
		return c.markUsed(other)
	}
	return c.markUsed(preferred)
}

func (c *call) startsInNearestSite(share float64) bool {
	if c.reroutedSite != nil {
		return *c.reroutedSite == nearestSite
	}
	return share == 1 || c.client.admitToReturnedSite(share)
}

func (c *call) markUsed(picked gateway) gateway {
	c.usedURLs, picked.queue = append(c.usedURLs, picked.url), c.queue
	if picked.site == nearestSite {
		c.fallbackStreak = 0
	} else if !picked.isHint {
		c.fallbackStreak++
	}
	return picked
}

// getDelay returns what remains of the Retry-After from the gateway's site.
func (c *call) getDelay(gateway gateway) time.Duration {
	return max(0, time.Until(c.notBefore[gateway.site]))
}

// recordOutcome notes what a request revealed about its gateway, and returns err.
func (c *call) recordOutcome(gateway gateway, err error) error {
	if gateway.isHint && err != nil && !errors.Is(err, context.Canceled) {
		// A hint can lead to any server, so its failure says nothing about the site. A configured gateway is next.
		c.holders[gateway.site], c.hasFreeRetry = nil, true
		if !errors.Is(err, errHintNotFound) {
			c.client.gateways.health.recordError(gateway.getHealthKey(), err)
		}
		return err
	}
	status, isStatus := errors.AsType[*StatusError](err)
	if isStatus && status.RetryAfter > 0 {
		c.notBefore[gateway.site] = time.Now().Add(status.RetryAfter)
	}
	if c.isWrite && c.client.link.recordWrite(err) {
		c.client.gateways.health.removeFailures(func(key healthKey) bool { return key.isForWrites })
	}
	switch {
	case errors.Is(err, context.Canceled), errors.Is(err, errOverdue):
	case err == nil || isStatus && !isRetryable(err):
		c.client.answerCount.Add(1)
		c.client.retries.RecordSuccess()
		c.client.gateways.health.recordSuccess(gateway.getHealthKey())
		c.client.recordSiteSuccess(gateway.site)
	case isRetryable(err):
		// Both sites refuse writes while the link is down.
		if c.client.gateways.health.recordError(gateway.getHealthKey(), err); !isStatus || !c.isWrite {
			c.client.sites[gateway.site].recordUnanswered()
		}
	}
	return err
}

// retry calls attempt until it succeeds, fails for good or has used up the attempts.
// An overdue attempt is canceled and replaced; see overdueMonitor.
func (c *call) retry(ctx context.Context, attempt func(context.Context, gateway) error) error {
	if c.writeHedges != nil { // other writes may wait for their sources, or for long transfers
		c.queue = c.writeHedges.queue
	}
	defer c.releaseSlot()
	defer c.releaseOutageSlot()
	var err error
	if c.isWrite && !c.mayBeComplete { // a resumable upload that has begun is not refused
		if err = c.admitWrite(ctx); err == nil {
			err = c.waitAmongReads(ctx)
		}
	}
	if err == nil {
		err = c.acquireSlot(ctx)
	}
	return c.retryAfterFailure(ctx, err, func(gateway gateway) error { return c.runMonitored(ctx, gateway, attempt) })
}

// retryAfterFailure is retry without a monitor, for a call whose previous attempt ended with err, if that is not nil.
func (c *call) retryAfterFailure(ctx context.Context, err error, attempt func(gateway) error) error {
	for err == nil || isRetryable(err) {
		gateway := c.pickGateway()
		if err != nil {
			if err := c.waitForRetry(ctx, gateway, err); err != nil {
				return err
			}
		}
		if err = c.acquireSlot(ctx); err != nil {
			continue
		}
		if err = attempt(gateway); err == nil {
			return nil
		}
	}
	return err
}

// waitForRetry waits until gateway may be tried, or returns the error that ends the call.
func (c *call) waitForRetry(ctx context.Context, gateway gateway, lastError error) error {
	if c.hasFreeRetry && ctx.Err() == nil && c.getDelay(gateway) == 0 {
		c.hasFreeRetry = false
		return nil
	}
	c.releaseSlot()
	backoff := min(initialBackoff<<min(c.failureCount, 16), maxBackoff)
	delay := c.getDelay(gateway) + backoff/2 + rand.N(backoff/2)
	if errors.Is(lastError, errUnresponsive) { // gateway has just answered a probe
		delay = c.getDelay(gateway)
	}
	if c.takeAttempt(ctx, lastError) && delay <= maxRetryAfter {
		if wakeup.Sleep(ctx, delay); ctx.Err() == nil {
			return nil
		}
	}
	if errors.Is(lastError, io.EOF) || errors.Is(lastError, io.ErrUnexpectedEOF) {
		lastError = errors.New(lastError.Error()) // callers of Read and io.ReadFull take these for the end of the object
	}
	if ctx.Err() != nil {
		return fmt.Errorf("%w; last attempt: %w", ctx.Err(), lastError)
	}
	return fmt.Errorf("%w after %d attempts: %w", ErrUnavailable, c.failureCount, lastError)
}
