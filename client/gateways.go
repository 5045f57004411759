package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	nearestSite = iota
	fallbackSite
	siteCount
)

// maxCandidateCount bounds the CPU time of a pick among thousands of gateways that have all failed.
const maxCandidateCount = 16

type gateway struct {
	url  string
	site int
	// isHint marks a URL that comes from a location lookup, and not from the options.
	isHint bool
	// isForWrites marks a pick for an upload or a delete. A gateway that refuses those may still serve reads.
	isForWrites bool
	// state is the gateway's health when it was picked.
	state healthState
	// queue is that of the call which picked the gateway, or nil.
	queue *callQueue
}

func (g gateway) getHealthKey() healthKey { return healthKey{g.url, g.site, g.isForWrites} }

// gatewaySet holds the configured gateways, and which gateways or holders have failed lately.
type gatewaySet struct {
	// urls is in the order of sortURLs.
	urls         [siteCount][]string
	isConfigured map[string]bool
	health       *gatewayHealth
	keys         keyGenerator
	// getCost is that of gatewayLoad. A slow gateway would otherwise get its full share of the calls, which would take all slots.
	getCost func(url string) time.Duration
}

// sortURLs orders the gateways by a hash, so that all clients write through the same ones, which are spread over the racks.
func (s *gatewaySet) sortURLs() {
	for _, urls := range s.urls {
		slices.SortFunc(urls, func(left, right string) int { return cmp.Compare(xxhash.Sum64String(left), xxhash.Sum64String(right)) })
	}
}

// pickInSite returns the holder with the least cost, or else the cheaper of two random gateways, among those in the best
// state. It starts at most one probe of a gateway whose avoidance has ended.
func (s *gatewaySet) pickInSite(site int, isForWrites bool, holders, usedURLs []string) gateway {
	configured, hasProbed := s.urls[site], false
	picked := gateway{url: configured[rand.IntN(len(configured))], site: site, isForWrites: isForWrites, state: stateUsed}
	var writers []string
	if isForWrites {
		writers = configured[:min(len(configured), cluster.MaxUploadGateways)]
	}
	for listIndex, urls := range [...][]string{holders, writers, configured} {
		isHolder, first, candidateCount := listIndex == 0, rand.IntN(max(len(urls), 1)), 0
		for offset := 0; offset < len(urls) && candidateCount < maxCandidateCount; offset++ {
			key := healthKey{urls[(first+offset)%len(urls)], site, isForWrites}
			if slices.Contains(usedURLs, key.url) {
				continue
			}
			state, needsProbe := s.health.getState(key)
			if candidateCount++; needsProbe && !hasProbed {
				hasProbed = true
				s.health.startProbe(key)
			}
			areBothHealthy := state == stateHealthy && picked.state == stateHealthy
			if state <= picked.state && (!areBothHealthy || s.getCost(key.url) < s.getCost(picked.url)) {
				picked.url, picked.isHint, picked.state = key.url, isHolder && !s.isConfigured[key.url], state
			}
			if areBothHealthy && !isHolder {
				break
			}
		}
		// All writers refuse while the link is down. Writes that went on to the other gateways would connect to each, and
		// make each open volumes and relays when the link returns.
		if picked.state == stateHealthy || listIndex == 1 && isForWrites && picked.state == stateRefusing {
			break
		}
	}
	return picked
}
