package test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/lab/devcluster/link"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// Clients of one gateway each delete as fast as they can. They repeat one object each, because a repeat is committed
// like a first delete. The goal for the median is the round trip plus 20 ms.
func BenchmarkDeleteLatency(b *testing.B) {
	const duration = 2 * time.Second
	clientCounts := []int{1, 2, 16, 256, 1024}
	c := harness.StartCluster(b, harness.Options{})
	url := c.Sites[0].Nodes[0].URL
	// The recording client would add a sync of its history file to each delete.
	deleter, err := client.New(client.Options{URLs: []string{url}, Token: c.GetDescription().Token})
	require.NoError(b, err)
	defer deleter.Close()
	uploads := make([]history.Event, slices.Max(clientCounts))
	var clients sync.WaitGroup
	for index := range uploads {
		clients.Go(func() { uploads[index] = c.UploadObject(url, 1000) })
	}
	clients.Wait()
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 60 * time.Millisecond} {
		c.UpdateLink(func(conditions *link.Conditions) { conditions.RoundTrip = roundTrip })
		for _, clientCount := range clientCounts {
			b.Run(fmt.Sprintf("rtt=%s/clients=%d", roundTrip, clientCount), func(b *testing.B) {
				latencies, deadline := make([][]time.Duration, clientCount), time.Now().Add(duration)
				for index := range clientCount {
					clients.Go(func() {
						for startedAt := time.Now(); startedAt.Before(deadline); startedAt = time.Now() {
							assert.NoError(b, deleter.Delete(b.Context(), client.ID(uploads[index].ID)))
							latencies[index] = append(latencies[index], time.Since(startedAt))
						}
					})
				}
				clients.Wait()
				sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(sorted[len(sorted)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(sorted[len(sorted)*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
}
