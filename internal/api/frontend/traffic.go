package frontend

import (
	"math/bits"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/protocol"
)

var operationNames = [gateway.OperationCount]string{"read", "upload", "delete", "list", "other"}

var classNames = [...]string{"image", "clip"}

// CountedStatuses are the values of the status label. Any other status counts as the last.
var CountedStatuses = [...]int{200, 206, 304, 201, 204, 301, 302, 307, 400, 401, 403, 404, 405, 408, 409, 410, 411, 412, 413, 415, 416, 422, 425, 429, 431, statusClientGone, 501, 503, 507, 500}

const (
	// Bucket i counts latencies below firstBucketBound << i, apart from the last, which counts the rest.
	firstBucketBound = 50 * time.Microsecond
	bucketCount      = 21
	shardCount       = 16
	// chunkedLength is the content length that fasthttp reports for a chunked body.
	chunkedLength = -1
)

// The positions of one operation's counters.
const (
	statusCounters = 0
	bucketCounters = statusCounters + len(CountedStatuses)
	latencyCounter = bucketCounters + bucketCount
	// classCounters has the buckets and the latency counter once more for each of classNames.
	classCounters = latencyCounter + 1
	counterCount  = classCounters + len(classNames)*(bucketCount+1)
)

type counterTotals [gateway.OperationCount][counterCount]uint64

// traffic counts requests for both /metrics and heartbeats. Connections share few counters, whereas every core
// would contend for those of a prometheus.Histogram.
type traffic struct {
	shards                                     [shardCount][gateway.OperationCount][counterCount]atomic.Uint64
	requests, latencies, classLatencies, bytes *prometheus.Desc
	byTenant                                   tenantTraffic

	mutex      sync.Mutex
	reported   counterTotals
	reportedAt time.Time
}

func newTraffic(registerer prometheus.Registerer, getTenantName func(cluster.TenantID) string) *traffic {
	t := &traffic{
		requests:  prometheus.NewDesc("haystore_gateway_requests_total", "HTTP requests answered.", []string{"operation", "status"}, nil),
		latencies: prometheus.NewDesc("haystore_gateway_request_duration_seconds", "Time from a request's headers to its response's.", []string{"operation"}, nil),
		classLatencies: prometheus.NewDesc("haystore_gateway_object_duration_seconds", "The same for successful reads and uploads, by the size of the body.",
			[]string{"operation", "class"}, nil),
		bytes:      prometheus.NewDesc("haystore_gateway_object_bytes_total", "Object bytes of successful reads and uploads.", []string{"operation"}, nil),
		byTenant:   tenantTraffic{getTenantName: getTenantName},
		reportedAt: time.Now(),
	}
	if registerer != nil {
		registerer.MustRegister(t)
	}
	return t
}

func (t *traffic) recordRequest(request *fasthttp.RequestCtx, op gateway.Operation, latency time.Duration) {
	status := slices.Index(CountedStatuses[:], request.Response.StatusCode())
	if status < 0 {
		status = len(CountedStatuses) - 1
	}
	t.byTenant.recordRequest(request, op)
	counters := &t.shards[request.ConnID()%shardCount][op]
	counters[statusCounters+status].Add(1)
	recordLatency(counters[bucketCounters:], latency)
	if op > gateway.OperationUpload || request.Response.StatusCode() >= fasthttp.StatusMultipleChoices || request.IsHead() {
		return
	}
	bodyBytes, start := request.Response.Header.ContentLength(), classCounters
	if op == gateway.OperationUpload {
		bodyBytes = request.Request.Header.ContentLength()
	}
	if bodyBytes > needle.MaxImageLength || bodyBytes == chunkedLength {
		start += bucketCount + 1
	}
	recordLatency(counters[start:], latency)
}

// recordLatency takes counters that begin with the buckets, which the sum in microseconds follows.
func recordLatency(counters []atomic.Uint64, latency time.Duration) {
	counters[min(bits.Len64(uint64(latency/firstBucketBound)), bucketCount-1)].Add(1)
	counters[bucketCount].Add(uint64(latency / time.Microsecond))
}

// newLatencyHistogram takes the totals of the counters of recordLatency.
func newLatencyHistogram(description *prometheus.Desc, counters []uint64, labels ...string) prometheus.Metric {
	buckets, count := map[float64]uint64{}, uint64(0)
	for index := range bucketCount {
		if count += counters[index]; index < bucketCount-1 {
			buckets[(firstBucketBound << index).Seconds()] = count
		}
	}
	return prometheus.MustNewConstHistogram(description, count, float64(counters[bucketCount])/1e6, buckets, labels...)
}

func (t *traffic) getByteCounter(request *fasthttp.RequestCtx, op gateway.Operation) *atomic.Uint64 {
	return &t.byTenant.getCounters(request, op).bytes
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
	descriptions <- t.classLatencies
	descriptions <- t.bytes
	descriptions <- tenantRequestsMetric
	descriptions <- tenantBytesMetric
}

// Collect implements prometheus.Collector.
func (t *traffic) Collect(metrics chan<- prometheus.Metric) {
	totalBytes := t.byTenant.collectMetrics(metrics)
	for op, counters := range t.sumShards() {
		name := operationNames[op]
		for index, status := range CountedStatuses {
			// The series for 503 always exists, so that an alert sees its first increase.
			if count := counters[statusCounters+index]; count > 0 || status == fasthttp.StatusServiceUnavailable {
				metrics <- prometheus.MustNewConstMetric(t.requests, prometheus.CounterValue, float64(count), name, strconv.Itoa(status))
			}
		}
		metrics <- newLatencyHistogram(t.latencies, counters[bucketCounters:], name)
		if gateway.Operation(op) <= gateway.OperationUpload {
			metrics <- prometheus.MustNewConstMetric(t.bytes, prometheus.CounterValue, float64(totalBytes[op]), name)
			for index, class := range classNames {
				metrics <- newLatencyHistogram(t.classLatencies, counters[classCounters+index*(bucketCount+1):], name, class)
			}
		}
	}
}

// drainReport returns the traffic since the previous call. Errors are the 429 and 5xx responses about objects.
// A refused request is no traffic, whereas 404 is an answer.
func (t *traffic) drainReport() (report protocol.TrafficReport) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	totals, now := t.sumShards(), time.Now()
	var counts [gateway.OperationOther]uint32
	var p99 [gateway.OperationOther]time.Duration
	for op := range gateway.OperationOther {
		recent := totals[op]
		for counter := range recent {
			recent[counter] -= t.reported[op][counter]
		}
		var responseCount uint32
		for index, status := range CountedStatuses {
			count := uint32(recent[statusCounters+index])
			responseCount += count
			if status < fasthttp.StatusBadRequest || status == fasthttp.StatusNotFound {
				counts[op] += count
			} else if isServerFailure(status) {
				report.Errors += count
			}
		}
		p99[op] = interpolateLatency(recent[bucketCounters:latencyCounter], 0.99*float64(responseCount))
	}
	report.Interval = now.Sub(t.reportedAt)
	report.Reads, report.Uploads, report.Deletes = counts[gateway.OperationRead]+counts[gateway.OperationList], counts[gateway.OperationUpload], counts[gateway.OperationDelete]
	report.ReadP99, report.UploadP99 = p99[gateway.OperationRead], p99[gateway.OperationUpload]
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
