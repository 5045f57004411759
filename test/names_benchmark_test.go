package test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/test/harness"
)

// newNamedObject returns a row with a name of 59 bytes, whose random parts derive from index.
func newNamedObject(index int) names.Object {
	digest := sha256.Sum256(fmt.Append(nil, index))
	id := objectid.ID{Needle: cluster.NeedleKey{Volume: cluster.VolumeID(1<<60 + index>>16), Sequence: cluster.Sequence(index)}, Size: 150_000 + int64(digest[0]), MediaCode: 1}
	other := sha256.Sum256(digest[:])
	copy(id.MAC[:], other[:])
	return names.Object{
		Name: fmt.Sprintf("users/%08d/photos/%x.jpg", index%1_000_003*97, digest[:16]), IDs: []objectid.ID{id}, Size: id.Size, ETag: fmt.Sprintf("%x", digest[16:]),
		Attributes: fmt.Appendf(nil, "content-type image/jpeg crc64 %x", other[24:]), ModifiedAt: time.Now(),
	}
}

// measureRate calls run for each index below count, from callerCount goroutines, and returns the calls per second.
func measureRate(b *testing.B, count, callerCount int, run func(index int) error) float64 {
	var next atomic.Int64
	var callers errgroup.Group
	start := time.Now()
	for range callerCount {
		callers.Go(func() (err error) {
			for index := int(next.Add(1)) - 1; index < count && err == nil; index = int(next.Add(1)) - 1 {
				err = run(index)
			}
			return err
		})
	}
	require.NoError(b, callers.Wait())
	return float64(count) / time.Since(start).Seconds()
}

// measureMedianMilliseconds times sequential calls of run.
func measureMedianMilliseconds(b *testing.B, run func(index int) error) float64 {
	latencies := make([]float64, 101)
	for index := range latencies {
		start := time.Now()
		require.NoError(b, run(index))
		latencies[index] = time.Since(start).Seconds() * 1000
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

// BenchmarkNameTable measures the default pair without gateways or objects. The rates are closed-loop.
func BenchmarkNameTable(b *testing.B) {
	const nameCount, clientCount = 1_000_000, 8
	c := harness.StartCluster(b, harness.Options{Build: harness.ReleaseBuild, NodesPerSite: 2})
	var clients []*names.Client
	for index := range clientCount {
		clients = append(clients, c.NewNameClient(cluster.Site(index%2)))
	}
	bucket := c.CreateBucket(clients[0], "photos")
	putName := func(index int) error {
		return clients[index%clientCount].PutObject(b.Context(), bucket, newNamedObject(index), names.Condition{})
	}
	getName := func(index int) error {
		expected := newNamedObject(rand.N(nameCount))
		_, actual, err := clients[index%clientCount].GetObject(b.Context(), bucket.Name, expected.Name)
		if err == nil && actual.ETag != expected.ETag {
			return fmt.Errorf("%s has the ETag %s, expected %s", expected.Name, actual.ETag, expected.ETag)
		}
		return err
	}
	listPage := func(int) error {
		page, err := clients[0].ListObjects(b.Context(), bucket, names.ListQuery{After: newNamedObject(rand.N(nameCount / 2)).Name, Limit: names.MaxPageSize})
		if err == nil && len(page.Items) != names.MaxPageSize {
			return fmt.Errorf("the page has %d names, expected %d", len(page.Items), names.MaxPageSize)
		}
		return err
	}
	b.ReportMetric(measureMedianMilliseconds(b, putName), "write-ms")
	// A multiplier that is coprime to nameCount permutes the order.
	b.ReportMetric(measureRate(b, nameCount, 96*runtime.GOMAXPROCS(0), func(index int) error { return putName(index * 611_953 % nameCount) }), "writes/s")
	b.ReportMetric(measureRate(b, nameCount/2, 512, getName), "lookups/s")
	b.ReportMetric(measureMedianMilliseconds(b, getName), "lookup-ms")
	b.ReportMetric(measureMedianMilliseconds(b, listPage), "page-ms")
	b.ReportMetric(float64(c.GetShell().WaitUntilHealthy().Sites[0].Directory.Names.StoredBytes)/nameCount, "stored-bytes/name")
}
