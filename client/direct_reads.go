package client

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/mipic/haystore/internal/api/locations"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/validation"
)

const (
	// locationLifetime is long, because a former holder reports that it is one.
	locationLifetime = time.Hour
	// bypassedLifetime remains once a read has had to bypass the holders.
	bypassedLifetime = 10 * time.Second
	// For hotLifetime after a holder has refused a viral object, its reads go to the configured gateways.
	hotLifetime       = 10 * time.Second
	maxHotNeedleCount = 4096
	// maxRerouteCount covers a former holder and then a redirect.
	maxRerouteCount = 2
	// Direct reads pause for hintSuspension once minUnansweredCount hints in a row have been silent for hintTimeout.
	hintTimeout    = siteTimeout / 2
	hintSuspension = 10 * time.Second
)

// directReads is what a client has learned about the holders in one site. See journal/decisions/gateway/direct-reads.md.
type directReads struct {
	holders  *locations.Table
	hotUntil *otter.Cache[cluster.NeedleKey, time.Time]
	// needsToken is set if a configured gateway has said that a read needs one. Otherwise no location hint gets the token.
	needsToken atomic.Bool

	mutex                           sync.Mutex
	unansweredCount                 int
	unansweredSince, suspendedUntil time.Time
}

func newDirectReads() *directReads {
	return &directReads{holders: locations.NewTable(), hotUntil: otter.Must(&otter.Options[cluster.NeedleKey, time.Time]{MaximumSize: maxHotNeedleCount})}
}

// recordHintOutcome detects a network from which only the configured gateways can be reached.
func (d *directReads) recordHintOutcome(isAnswered bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch d.unansweredCount++; {
	case isAnswered:
		d.unansweredCount, d.suspendedUntil = 0, time.Time{}
	case d.unansweredCount == 1:
		d.unansweredSince = time.Now()
	case d.unansweredCount >= minUnansweredCount && time.Since(d.unansweredSince) >= hintTimeout:
		d.suspendedUntil = time.Now().Add(hintSuspension)
	}
}

func (d *directReads) isSuspended() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return time.Now().Before(d.suspendedUntil)
}

// findHolders returns the known holders, and whether the read should go to a holder at all.
func (d *directReads) findHolders(needle cluster.NeedleKey) (holders []string, isDirect bool) {
	if hotUntil, _ := d.hotUntil.GetIfPresent(needle); time.Now().Before(hotUntil) || d.isSuspended() {
		return nil, false
	}
	return d.holders.FindHolders(needle), true
}

// rerouteError is a gateway's answer that another one should serve a read.
type rerouteError struct {
	isHot    bool
	redirect locations.Redirect
}

func (*rerouteError) Error() string { return "the read was referred to another gateway" }

// parseReroute returns nil for any other response.
func parseReroute(response *http.Response) *rerouteError {
	reroute := &rerouteError{isHot: response.StatusCode == locations.StatusHot}
	if reroute.isHot || json.Unmarshal([]byte(response.Header.Get(locations.HeaderLocations)), &reroute.redirect) == nil {
		return reroute
	}
	return nil
}

// checkRedirect leaves a redirect to a holder to the Reader, which can hedge it.
func checkRedirect(next *http.Request, previous []*http.Request) error {
	if next.Response.Header.Get(locations.HeaderLocations) != "" {
		return http.ErrUseLastResponse
	}
	return validation.CheckRedirect(next, previous)
}

func (r *Reader) loadHolders() {
	r.rerouteBudget = maxRerouteCount
	for site, direct := range r.call.client.direct {
		r.call.holders[site], r.isDirect[site] = direct.findHolders(r.needle)
	}
}

// mayReroute reports whether target may refer the next request to another gateway. If the known holders are being
// avoided, a redirect would only name them again.
func (r *Reader) mayReroute(target gateway) bool {
	holders := r.call.holders[target.site]
	return r.rerouteBudget > 0 && r.isDirect[target.site] && (len(holders) == 0 || slices.Contains(holders, target.url))
}

// updateRoute learns from the outcome of requests that began with the given holders. Only a holder's redirect refutes them:
// after a timeout, the redirects that restore them would add to the overload.
func (r *Reader) updateRoute(holdersBySite [siteCount][]string) {
	source, err := r.attempt.gateway, r.attempt.err
	direct, holders := r.call.client.direct[source.site], holdersBySite[source.site]
	reroute, isRerouted := errors.AsType[*rerouteError](err)
	switch isHolder := slices.Contains(holders, source.url); {
	case isHolder && isRerouted && !reroute.isHot:
		direct.holders.RemoveVolume(r.needle.Volume)
	case !isHolder && len(holders) > 0 && err == nil: // they may be gone for good
		direct.holders.LimitLifetime(r.needle, bypassedLifetime)
	}
	if !isRerouted {
		r.rerouteBudget = 0
		return
	}
	r.rerouteBudget--
	r.call.holders[source.site], r.call.usedURLs, r.call.fallbackStreak = nil, nil, 0
	r.call.hasFreeRetry, r.call.reroutedSite = true, new(source.site)
	// A hint must not move the token or the ID from HTTPS to plain HTTP.
	isDowngrade := strings.HasPrefix(source.url, "https:") &&
		slices.ContainsFunc(reroute.redirect.URLs, func(url string) bool { return !strings.HasPrefix(url, "https:") })
	switch {
	case reroute.isHot:
		r.rerouteBudget = 0
		direct.hotUntil.Set(r.needle, time.Now().Add(hotLifetime))
	case source.isHint: // it can be any server, so a configured gateway is asked next
	case isDowngrade:
		r.rerouteBudget = 0
		direct.recordHintOutcome(false)
	default:
		r.call.holders[source.site] = reroute.redirect.URLs
		direct.needsToken.CompareAndSwap(false, reroute.redirect.NeedsToken)
		direct.holders.StoreHolders(r.needle, reroute.redirect.Response, locationLifetime)
	}
}
