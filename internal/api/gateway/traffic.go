package gateway

import (
	"math/bits"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/protocol"
)

type operation int

const (
	operationRead operation = iota
	operationUpload
	operationDelete
	operationOther
	operationCount
)

var operationNames = [operationCount]string{"read", "upload", "delete", "other"}

// countedStatuses are the values of the status label. Any other status counts as the last.
var countedStatuses = [...]int{200, 206, 304, 201, 204, 301, 302, 307, 400, 401, 403, 404, 405, 408, 409, 412, 413, 415, 416, 422, 429, 431, statusClientGone, 503, 500}

const (
	// Bucket i counts latencies below firstBucketBound << i, apart from the last, which counts the rest.
	firstBucketBound = 50 * time.Microsecond
	bucketCount      = 21
	shardCount       = 16
)

// The positions of one operation's counters.
const (
	statusCounters = 0
	bucketCounters = statusCounters + len(countedStatuses)
	latencyCounter = bucketCounters + bucketCount
	byteCounter    = latencyCounter + 1
	counterCount   = byteCounter + 1
)

type counterTotals [operationCount][counterCount]uint64

// traffic counts requests for both /metrics and heartbeats. Connections share few counters, whereas every core
// would contend for those of a prometheus.Histogram.
type traffic struct {
	shards                     [shardCount][operationCount][counterCount]atomic.Uint64
	requests, latencies, bytes *prometheus.Desc

	mutex      sync.Mutex
	reported   counterTotals
	reportedAt time.Time
}

func newTraffic(registerer prometheus.Registerer) *traffic {
	t := &traffic{
		requests:   prometheus.NewDesc("haystore_gateway_requests_total", "HTTP requests answered.", []string{"operation", "status"}, nil),
		latencies:  prometheus.NewDesc("haystore_gateway_request_duration_seconds", "Time from a request's headers to its response's.", []string{"operation"}, nil),
		bytes:      prometheus.NewDesc("haystore_gateway_object_bytes_total", "Object bytes of successful reads and uploads.", []string{"operation"}, nil),
		reportedAt: time.Now(),
	}
	if registerer != nil {
		registerer.MustRegister(t)
	}
	return t
}

func (g *Gateway) registerGauges() {
	factory := promauto.With(g.options.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "haystore_gateway_withdrawn", Help: "1 while the gateway's probes make /readyz answer 503.",
	}, func() float64 { return float64(min(len(g.readiness.GetReadProblem()), 1)) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "haystore_gateway_routes", Help: "Volumes in the gateway's copy of the volume map.",
	}, func() float64 { return float64(g.routes.CountRoutes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "haystore_gateway_link_down", Help: "1 while the gateway refuses uploads and deletes because the other site is silent.",
	}, func() float64 {
		if g.link.IsLinkDown() {
			return 1
		}
		return 0
	})
}

func (t *traffic) recordRequest(request *fasthttp.RequestCtx, op operation, latency time.Duration) {
	status := slices.Index(countedStatuses[:], request.Response.StatusCode())
	if status < 0 {
		status = len(countedStatuses) - 1
	}
	counters := &t.shards[request.ConnID()%shardCount][op]
	counters[statusCounters+status].Add(1)
	counters[bucketCounters+min(bits.Len64(uint64(latency/firstBucketBound)), bucketCount-1)].Add(1)
	counters[latencyCounter].Add(uint64(latency / time.Microsecond))
}

func (t *traffic) recordBytes(request *fasthttp.RequestCtx, op operation, byteCount int64) {
	t.shards[request.ConnID()%shardCount][op][byteCounter].Add(uint64(byteCount))
}

func (t *traffic) sumShards() (totals counterTotals) {
	for shard := range t.shards {
		for op := range totals {
			for counter := range totals[op] {
				totals[op][counter] += t.shards[shard][op][counter].Load()
			}
		}
	}
	return totals
}

// Describe implements prometheus.Collector.
func (t *traffic) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- t.requests
	descriptions <- t.latencies
	descriptions <- t.bytes
}

// Collect implements prometheus.Collector.
func (t *traffic) Collect(metrics chan<- prometheus.Metric) {
	for op, counters := range t.sumShards() {
		name := operationNames[op]
		for index, status := range countedStatuses {
			// The series for 503 always exists, so that an alert sees its first increase.
			if count := counters[statusCounters+index]; count > 0 || status == fasthttp.StatusServiceUnavailable {
				metrics <- prometheus.MustNewConstMetric(t.requests, prometheus.CounterValue, float64(count), name, strconv.Itoa(status))
			}
		}
		buckets, count := map[float64]uint64{}, uint64(0)
		for index := range bucketCount {
			if count += counters[bucketCounters+index]; index < bucketCount-1 {
				buckets[(firstBucketBound << index).Seconds()] = count
			}
		}
		metrics <- prometheus.MustNewConstHistogram(t.latencies, count, float64(counters[latencyCounter])/1e6, buckets, name)
		if operation(op) <= operationUpload {
			metrics <- prometheus.MustNewConstMetric(t.bytes, prometheus.CounterValue, float64(counters[byteCounter]), name)
		}
	}
}

// drainReport returns the traffic since the previous call. Errors are the 429 and 5xx responses about objects.
// A refused request is no traffic, whereas 404 is an answer.
func (t *traffic) drainReport() (report protocol.TrafficReport) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	totals, now := t.sumShards(), time.Now()
	var counts [operationOther]uint32
	var p99 [operationOther]time.Duration
	for op := range operationOther {
		recent := totals[op]
		for counter := range recent {
			recent[counter] -= t.reported[op][counter]
		}
		var responseCount uint32
		for index, status := range countedStatuses {
			count := uint32(recent[statusCounters+index])
			responseCount += count
			if status < fasthttp.StatusBadRequest || status == fasthttp.StatusNotFound {
				counts[op] += count
			} else if status == fasthttp.StatusTooManyRequests || status >= fasthttp.StatusInternalServerError {
				report.Errors += count
			}
		}
		p99[op] = interpolateLatency(recent[bucketCounters:latencyCounter], 0.99*float64(responseCount))
	}
	report.Interval = now.Sub(t.reportedAt)
	report.Reads, report.Uploads, report.Deletes = counts[operationRead], counts[operationUpload], counts[operationDelete]
	report.ReadP99, report.UploadP99 = p99[operationRead], p99[operationUpload]
	t.reported, t.reportedAt = totals, now
	return report
}

// interpolateLatency estimates the latency of the sample with the given rank, or returns 0 if there is none.
func interpolateLatency(buckets []uint64, rank float64) time.Duration {
	var lower time.Duration
	for index, count := range buckets {
		upper := firstBucketBound << index
		if count > 0 && rank <= float64(count) {
			return lower + time.Duration(float64(upper-lower)*rank/float64(count))
		}
		rank, lower = rank-float64(count), upper
	}
	return 0
}
