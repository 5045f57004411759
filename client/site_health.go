package client

import (
	"context"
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
)

// siteHealth learns that a whole site is down, which trying its gateways one by one would take minutes to show.
type siteHealth struct {
	// readCount reads have been sent to the site, or are queued for one of its gateways, and have no response.
	readCount atomic.Int64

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

func (h *siteHealth) recordSuccess() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.unansweredCount = 0; h.isDown {
		h.isDown, h.recoveredAt = false, time.Now()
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

// hasRoom keeps a site that has returned to the rate at which it answers, so that its reads do not take all slots.
func (h *siteHealth) hasRoom(share float64) bool {
	return share == 1 || float64(h.readCount.Load()) < minRampReadCount+share*maxRampReadCount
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
		c.sites[site].recordSuccess()
	}
}
