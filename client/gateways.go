package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	nearestSite = iota
	fallbackSite
	siteCount
)

const (
	minAvoidance = time.Second
	maxAvoidance = 16 * time.Second
)

type gateway struct {
	url  string
	site int
	// isHint marks a URL that comes from a location lookup, and not from the options.
	isHint bool
	// isForWrites marks a pick for an upload or a delete. A gateway that refuses those may still serve reads.
	isForWrites bool
}

// gatewaySet holds the configured gateways, and which gateways or holders have failed lately.
type gatewaySet struct {
	// urls is in the order of sortURLs.
	urls [siteCount][]string
	// failures maps a gateway to its failure, until it answers again.
	failures sync.Map
	keys     keyGenerator
}

type failure struct {
	avoidUntil time.Time
	avoidance  time.Duration
}

func (s *gatewaySet) getFailure(picked gateway) failure {
	value, _ := s.failures.Load(picked)
	found, _ := value.(failure)
	return found
}

// recordFailure avoids a gateway for a time that doubles with each failure after the previous time has passed.
func (s *gatewaySet) recordFailure(picked gateway) {
	if previous, now := s.getFailure(picked), time.Now(); now.After(previous.avoidUntil) {
		avoidance := min(max(2*previous.avoidance, minAvoidance), maxAvoidance)
		s.failures.Store(picked, failure{now.Add(avoidance), avoidance})
	}
}

func (s *gatewaySet) recordSuccess(picked gateway) { s.failures.Delete(picked) }

// sortURLs orders the gateways by a hash, so that all clients write through the same ones, which are spread over the racks.
func (s *gatewaySet) sortURLs() {
	for _, urls := range s.urls {
		slices.SortFunc(urls, func(left, right string) int { return cmp.Compare(xxhash.Sum64String(left), xxhash.Sum64String(right)) })
	}
}

// pickInSite returns a random holder or else a random gateway, among those neither used nor avoided.
// If there is none, isHealthy is false and the pick is an avoided gateway or, as the last choice, a used one.
func (s *gatewaySet) pickInSite(site int, isForWrites bool, holders, usedURLs []string) (picked gateway, isHealthy bool) {
	now, configured := time.Now(), s.urls[site]
	picked = gateway{url: configured[rand.IntN(len(configured))], site: site, isForWrites: isForWrites}
	var writers []string
	if isForWrites {
		writers = configured[:min(len(configured), cluster.MaxUploadGateways)]
	}
	for listIndex, urls := range [][]string{holders, writers, configured} {
		first := rand.IntN(max(len(urls), 1))
		for offset := range urls {
			if url := urls[(first+offset)%len(urls)]; !slices.Contains(usedURLs, url) {
				picked.url, picked.isHint = url, listIndex == 0 && !slices.Contains(configured, url)
				if now.After(s.getFailure(picked).avoidUntil) {
					return picked, true
				}
			}
		}
	}
	return picked, false
}
