package main

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/lab/history"
)

// load is the steady load that a seed selects.
type load struct {
	history.Load
	// gatewayCounts is small for each site, so that volumes have many needles.
	gatewayCounts [2]int
}

func drawLoad(kinds []string) load {
	drawn := history.Load{
		Seed: rand.Uint64(), RequestsPerSecond: pickElement([]int{3, 5, 10}), MaxLiveBytes: 2 << 20,
		HasEdgeCases: drawChance(0.5), ReadOnlyToken: readOnlyToken,
		PickSize: func(random *rand.Rand) int64 { return int64(math.Exp2(6 + 9*random.Float64())) },
	}
	if !slices.Contains(kinds, "clock-step") { // an object's expiry relies on most clocks of a site, and a URL's on one
		drawn.ExpiringPercent, drawn.SignedPercent = pickElement([]uint64{0, 0, 20}), pickElement([]uint64{0, 20})
	}
	if hasExpiryClockSteps(kinds) {
		drawn.ExpiringPercent = 50
	}
	if drawChance(0.5) {
		drawn.RepeatedPercent, drawn.ResumablePercent, drawn.TokenPercent = 15, 10, 35
	}
	return load{drawn, [2]int{1 + rand.N(3), 1 + rand.N(3)}}
}

func (s *simulation) startLoad() (stop func()) {
	for site, urls := range s.listGatewayURLs() {
		s.load.Sites = append(s.load.Sites, pickElements(urls, s.load.gatewayCounts[site]))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var driver sync.WaitGroup
	driver.Go(func() { s.client.RunLoad(ctx, s.load.Load) })
	return func() { cancel(); driver.Wait() }
}
