package client

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	nearestSite = iota
	fallbackSite
	siteCount
)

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

func (g gateway) getHealthKey() healthKey { return healthKey{g.url, g.isForWrites} }

// gatewaySet holds the configured gateways, and which gateways or holders have failed lately.
type gatewaySet struct {
	// urls is in the order of sortURLs.
	urls         [siteCount][]string
	isConfigured map[string]bool // for the nearest site
	health       *gatewayHealth
	keys         keyGenerator
}

// sortURLs orders the gateways by a hash, so that all clients write through the same ones, which are spread over the racks.
func (s *gatewaySet) sortURLs() {
	for _, urls := range s.urls {
		slices.SortFunc(urls, func(left, right string) int { return cmp.Compare(xxhash.Sum64String(left), xxhash.Sum64String(right)) })
	}
}

// pickInSite returns a random holder or else a random gateway, among those in the best state. It starts at most one
// probe of a gateway whose avoidance has ended.
func (s *gatewaySet) pickInSite(site int, isForWrites bool, holders, usedURLs []string) gateway {
	configured, hasProbed := s.urls[site], false
	picked := gateway{url: configured[rand.IntN(len(configured))], site: site, isForWrites: isForWrites, state: stateUsed}
	var writers []string
	if isForWrites {
		writers = configured[:min(len(configured), cluster.MaxUploadGateways)]
	}
	for listIndex, urls := range [...][]string{holders, writers, configured} {
		first := rand.IntN(max(len(urls), 1))
		for offset := range urls {
			key := healthKey{urls[(first+offset)%len(urls)], isForWrites}
			if slices.Contains(usedURLs, key.url) {
				continue
			}
			state, needsProbe := s.health.getState(key)
			if needsProbe && !hasProbed {
				hasProbed = true
				s.health.startProbe(key)
			}
			if state <= picked.state {
				picked.url, picked.isHint, picked.state = key.url, listIndex == 0 && !s.isConfigured[key.url], state
			}
			if state == stateHealthy {
				return picked
			}
		}
	}
	return picked
}
