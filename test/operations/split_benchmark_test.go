package operations

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/lab/devcluster/link"
	"github.com/mipic/haystore/test/harness"
)

var (
	splitNameCount = flag.Int("split-names", 100_000, "names that BenchmarkSplitUnderLoad stores first")
	splitWriteRate = flag.Int("split-rate", 500, "its writes a second")
)

// BenchmarkSplitUnderLoad writes and reads random names, open-loop over a link of 60 ms, while the table splits seven times
// and its replicas and leaders spread. It reports the longest request of each phase. Run it with -benchtime 1x.
func BenchmarkSplitUnderLoad(b *testing.B) {
	c := harness.StartCluster(b, harness.Options{Build: harness.ReleaseBuild, NodesPerSite: 2, TableServersPerSite: 6})
	clients := [2]*names.Client{c.NewNameClient(cluster.SiteA), c.NewNameClient(cluster.SiteB)}
	bucket := c.CreateBucket(clients[0], "photos")
	newObject := func() names.Object {
		return names.Object{Name: fmt.Sprintf("%016x/%016x/original.jpg", rand.Uint64(), rand.Uint64()), ETag: fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64()), Attributes: []byte("content-type:image/jpeg")}
	}
	var preload errgroup.Group
	preload.SetLimit(2)
	for range *splitNameCount / 1000 {
		preload.Go(func() error {
			puts := make([]names.Put, 1000)
			for index := range puts {
				puts[index].Object = newObject()
			}
			harness.WaitUntil(b, "a batch is stored", func() error { return errors.Join(clients[0].PutCopies(b.Context(), bucket, puts)...) })
			return nil
		})
	}
	require.NoError(b, preload.Wait())
	_, err := c.Control.UpdateLink(b.Context(), func(conditions *link.Conditions) { conditions.RoundTrip = 60 * time.Millisecond })
	require.NoError(b, err)

	var failureCount atomic.Int64
	measurePhase := func(phase string, run func()) {
		var requests sync.WaitGroup
		var mutex sync.Mutex
		var writes, reads []time.Duration
		var isStopped atomic.Bool
		requests.Go(func() {
			for dueAt := time.Now(); !isStopped.Load(); dueAt = dueAt.Add(time.Second / time.Duration(*splitWriteRate)) {
				time.Sleep(time.Until(dueAt))
				startedAt, object, site := dueAt, newObject(), rand.N(2)
				requests.Go(func() {
					err := clients[site].PutObject(b.Context(), bucket, object, names.Condition{IfAbsent: true})
					writtenAt := time.Now()
					if err == nil {
						_, _, err = clients[1-site].GetObject(b.Context(), bucket.Name, object.Name)
					}
					if err != nil && failureCount.Add(1) <= 3 {
						assert.NoError(b, err, phase)
					}
					mutex.Lock()
					defer mutex.Unlock()
					writes, reads = append(writes, writtenAt.Sub(startedAt)), append(reads, time.Since(writtenAt))
				})
			}
		})
		run()
		isStopped.Store(true)
		requests.Wait()
		slices.Sort(writes)
		b.ReportMetric(writes[len(writes)/2].Seconds()*1000, phase+"-write-p50-ms")
		b.ReportMetric(slices.Max(writes).Seconds()*1000, phase+"-write-max-ms")
		b.ReportMetric(slices.Max(reads).Seconds()*1000, phase+"-read-max-ms")
	}
	measurePhase("warm", func() { time.Sleep(3 * time.Second) })
	measurePhase("before", func() { time.Sleep(3 * time.Second) })
	measurePhase("split", func() {
		for _, digit := range "84c26ae" {
			c.GetShell().RunCommand("admin", "table", "split", "photos/"+string(digit))
			time.Sleep(time.Second)
		}
	})
	measurePhase("spread", func() { time.Sleep(15 * time.Second) })
	b.ReportMetric(float64(failureCount.Load()), "failures")
}
