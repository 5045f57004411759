package interfaces

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/test/harness"
)

// waitForLifecycleCount polls the sum of a metric of all gateways.
func waitForLifecycleCount(c *harness.Cluster, series string, expected int) (count int) {
	pattern := regexp.MustCompile(`(?m)^haystore_gateway_lifecycle_` + series + ` (\S+)`)
	for ; count < expected; time.Sleep(200 * time.Millisecond) {
		count = 0
		for _, node := range c.ListNodes() {
			if match := pattern.FindSubmatch(c.FetchAsAdmin(node.URL + "/metrics")); match != nil {
				value, _ := strconv.ParseFloat(string(match[1]), 64) // a counter
				count += int(value)
			}
		}
	}
	return count
}

// BenchmarkLifecycle times the sweep of a bucket of empty objects, and the expiry of the tenth that has a tag.
func BenchmarkLifecycle(b *testing.B) {
	for _, count := range []int{20_000, 200_000} {
		b.Run(fmt.Sprint("objects=", count), func(b *testing.B) {
			c := harness.StartCluster(b, harness.Options{NodesPerSite: 2})
			client, tags := c.NewNameClient(cluster.SiteA), []names.Tag{{Key: "kind", Value: "story"}}
			bucket := c.CreateBucket(client, "photos")
			for start := 0; start < count; start += names.MaxPageSize {
				puts := make([]names.Put, names.MaxPageSize)
				for index := range puts {
					if puts[index].Object = (names.Object{Name: fmt.Sprintf("users/%08d/photo.jpg", start+index), ModifiedAt: time.Now()}); index%10 == 0 {
						puts[index].Object.Tags = tags
					}
				}
				require.NoError(b, errors.Join(client.PutCopies(b.Context(), bucket, puts)...))
			}
			start := time.Now()
			due := start.Add(15*time.Second + time.Duration(count)*500*time.Microsecond).Truncate(time.Second)
			require.NoError(b, client.SetLifecycle(b.Context(), bucket, names.LifecycleRules{{Tags: tags, ExpiryUnix: due.Unix()}}))
			sweptCount := waitForLifecycleCount(c, "examined_total", count)
			b.ReportMetric(time.Since(start).Seconds(), "sweep-s")
			require.True(b, time.Now().Before(due), "the sweep has outlasted the expiry")
			waitForLifecycleCount(c, `removals_total\{kind="object"\}`, count/10)
			b.ReportMetric(time.Since(due).Seconds(), "expiry-s")
			b.ReportMetric(float64(waitForLifecycleCount(c, "examined_total", count)-sweptCount), "examined-for-expiry")
		})
	}
}

// BenchmarkPutsUnderLifecycleRules alternates between buckets without a rule, with one that selects each key, and with 999 others before it.
func BenchmarkPutsUnderLifecycleRules(b *testing.B) {
	const objectCount, requestsPerSecond = 1000, 200
	c := harness.StartCluster(b, harness.Options{Build: harness.ReleaseBuild, NodesPerSite: 2})
	sendRequest, client, content := newRequestSender(b, c), c.NewNameClient(cluster.SiteA), make([]byte, 15_000)
	ruleCounts := []int{0, 1, 1000}
	for _, ruleCount := range ruleCounts {
		rules := make(names.LifecycleRules, ruleCount)
		for index := range rules {
			rules[index] = names.LifecycleRule{Prefix: fmt.Sprintf("%d/", ruleCount-1-index), ExpiryDays: 30}
		}
		sendRequest("PUT", fmt.Sprint(c.Sites[0].Nodes[0].URL, "/rules-", ruleCount), nil)
		bucket, err := client.GetBucket(b.Context(), fmt.Sprint("rules-", ruleCount))
		require.NoError(b, err)
		require.NoError(b, client.SetLifecycle(b.Context(), bucket, rules))
	}
	time.Sleep(20 * time.Second) // for the sweeps
	for run := range 3 {
		for _, ruleCount := range ruleCounts {
			measureRequests(b, c, fmt.Sprintf("rules%d-run%d", ruleCount, run), objectCount, requestsPerSecond, func(index int) {
				sendRequest("PUT", fmt.Sprintf("%s/rules-%d/0/%d-%d", c.Sites[0].Nodes[0].URL, ruleCount, run, index), content)
			})
		}
	}
}
