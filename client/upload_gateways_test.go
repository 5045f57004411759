package client

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestClientsOfALargeSiteWriteThroughTheSameFewGateways(t *testing.T) {
	var urls []string
	for index := range 1500 {
		urls = append(urls, fmt.Sprintf("http://127.0.0.1:%d", 20000+index))
	}
	isWriter := map[string]bool{}
	for range 2 {
		slices.Reverse(urls)
		c, err := New(Options{URLs: urls})
		require.NoError(t, err)
		for range 50 * cluster.MaxUploadGateways {
			picked := c.gateways.pickInSite(nearestSite, true, nil, nil)
			isWriter[picked.url] = true
		}
		require.Len(t, isWriter, cluster.MaxUploadGateways)
		picked := c.gateways.pickInSite(nearestSite, true, nil, slices.Collect(maps.Keys(isWriter)))
		require.Equal(t, stateHealthy, picked.state)
		require.NotContains(t, isWriter, picked.url)

		for url := range isWriter {
			c.gateways.health.recordFailure(healthKey{url, nearestSite, true}, stateRefusing, time.Hour)
		}
		require.Contains(t, isWriter, c.gateways.pickInSite(nearestSite, true, nil, nil).url, "a refusal by all writers is that of the site")
	}
}
