package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A site is down once minUnansweredCount requests have failed or are overdue, and none has succeeded
	// for siteTimeout plus the hedge delay.
	minUnansweredCount = 3
	siteTimeout        = 300 * time.Millisecond
	probeInterval      = 250 * time.Millisecond
	// rampDuration is the time over which calls return to a site that has recovered, whose caches are cold.
	rampDuration = 20 * time.Second
	// Meanwhile it gets no call while it has minRampReadCount reads in flight, plus its share of maxRampReadCount.
	minRampReadCount, maxRampReadCount = 4, 256
	// While reads are delayed, it gets up to as many in flight as the other site: one more for each successesPerRead answers.
	successesPerRead = 8
)

// siteHealth learns that a whole site is down, which trying its gateways one by one would take minutes to show.
type siteHealth struct {
	// readCount reads have been sent to the site, or are queued for one of its gateways, and have no response.
	readCount atomic.Int64
	// successCount requests have succeeded since recoveredAt.
	successCount atomic.Int64

	mutex sync.Mutex
	// unansweredCount requests have failed or been overdue since unansweredSince, which follows the last success.
	unansweredCount       int
	unansweredSince       time.Time
	isDown                bool
	probedAt, recoveredAt time.Time
	// uptime ends when the site next goes down.
	uptime    context.Context
	endUptime context.CancelFunc
}

// callWhenDown calls abort when the site next goes down, unless stop is called first.
func (h *siteHealth) callWhenDown(abort func()) (stop func() bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.uptime == nil || h.uptime.Err() != nil {
		h.uptime, h.endUptime = context.WithCancel(context.Background())
	}
	return context.AfterFunc(h.uptime, abort)
}

// recordSuccess reports whether the site was down.
func (h *siteHealth) recordSuccess() (wasDown bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if wasDown = h.isDown; wasDown {
		h.isDown, h.recoveredAt = false, time.Now()
		h.successCount.Store(0)
	}
	h.unansweredCount = 0
	h.successCount.Add(1)
	return wasDown
}

func (c *Client) recordSiteSuccess(site int) {
	if c.sites[site].recordSuccess() {
		c.gateways.health.removeFailures(func(key healthKey) bool { return key.site == site })
		c.direct[site].recordHintOutcome(true)
	}
}

func (h *siteHealth) recordUnanswered() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.unansweredCount++; h.unansweredCount == 1 {
		h.unansweredSince = time.Now()
	}
}

// getShare returns the share of calls that the site should get, and whether it is time to probe it.
func (h *siteHealth) getShare(hedgeDelay time.Duration) (share float64, needsProbe bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isDown && h.unansweredCount >= minUnansweredCount && time.Since(h.unansweredSince) >= siteTimeout+hedgeDelay {
		if h.isDown = true; h.uptime != nil {
			h.endUptime()
		}
	}
	if !h.isDown {
		return min(1, float64(max(time.Since(h.recoveredAt), 1))/float64(rampDuration)), false
	}
	if needsProbe = time.Since(h.probedAt) >= probeInterval; needsProbe {
		h.probedAt = time.Now()
	}
	return 0, needsProbe
}

// admitToReturnedSite reports whether a call starts in the nearest site, whose share is below 1. It keeps that site to the
// rate at which it answers, so that its reads do not take all slots.
func (c *Client) admitToReturnedSite(share float64) bool {
	site := &c.sites[nearestSite]
	readCount := site.readCount.Load()
	if rand.Float64() < share && float64(readCount) < minRampReadCount+share*maxRampReadCount {
		return true
	}
	// The writes resume with the site, so the other one may not bear all reads for the whole ramp.
	return readCount < minRampReadCount+site.successCount.Load()/successesPerRead && readCount <= c.sites[fallbackSite].readCount.Load() &&
		(c.reads.isCongested() || c.reads.hasBacklog())
}

// getNearestShare returns the share of calls that start in the nearest site. They return to it gradually only while
// the other site can take the rest.
func (c *Client) getNearestShare() float64 {
	if len(c.gateways.urls[fallbackSite]) == 0 {
		return 1
	}
	share := c.getSiteShare(nearestSite)
	if 0 < share && share < 1 && c.getSiteShare(fallbackSite) == 0 {
		return 1
	}
	return share
}

// getSiteShare returns 0 while site is down. It then probes the site in the background, so that no call pays for finding out.
func (c *Client) getSiteShare(site int) float64 {
	share, needsProbe := c.sites[site].getShare(c.getHedgeDelay())
	if needsProbe {
		go c.probeSite(site)
	}
	return share
}

func (c *Client) probeSite(site int) {
	gateway := c.gateways.pickInSite(site, false, nil, nil)
	probe := c.gateways.health.startProbe(gateway.getHealthKey())
	if <-probe.done; probe.state == stateHealthy {
		c.recordSiteSuccess(site)
	}
}
