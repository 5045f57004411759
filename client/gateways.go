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
	// countReads returns the small reads that a gateway has yet to answer.
	countReads func(url string) int64
}

// sortURLs orders the gateways by a hash, so that all clients write through the same ones, which are spread over the racks.
func (s *gatewaySet) sortURLs() {
	for _, urls := range s.urls {
		slices.SortFunc(urls, func(left, right string) int { return cmp.Compare(xxhash.Sum64String(left), xxhash.Sum64String(right)) })
	}
}

// findLeastBusy returns the index of the URL with the fewest reads in flight, preferring first. A slow holder would otherwise
// get half of its volumes' reads, and those would take all slots of the client.
func (s *gatewaySet) findLeastBusy(urls []string, first int) int {
	if len(urls) < 2 {
		return first
	}
	leastCount := s.countReads(urls[first])
	for index := 0; index < len(urls) && leastCount > 0; index++ {
		if count := s.countReads(urls[index]); count < leastCount {
			first, leastCount = index, count
		}
	}
	return first
}

// pickInSite returns the least busy holder or else a random gateway, among those in the best state. It starts at most one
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
		if listIndex == 0 {
			first = s.findLeastBusy(urls, first)
		}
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
		// All writers refuse while the link is down. Writes that went on to the other gateways would connect to each, and
		// make each open volumes and relays when the link returns.
		if listIndex == 1 && isForWrites && picked.state == stateRefusing {
			break
		}
	}
	return picked
}
