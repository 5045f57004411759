package frontend

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway"
)

var statusClassNames = [...]string{"2xx", "3xx", "4xx", "5xx"}

var (
	tenantRequestsMetric = prometheus.NewDesc("haystore_gateway_tenant_requests_total", "HTTP requests answered, by tenant.", []string{"tenant", "operation", "status_class"}, nil)
	tenantBytesMetric    = prometheus.NewDesc("haystore_gateway_tenant_bytes_total", "Object bytes of reads and uploads, by tenant.", []string{"tenant", "operation"}, nil)
)

type tenantCounters struct {
	requests [len(statusClassNames)]atomic.Uint64
	bytes    atomic.Uint64
}

type tenantShards [shardCount][gateway.OperationCount]tenantCounters

// tenantTraffic allocates a tenant's counters at its first request.
type tenantTraffic struct {
	tenants       [cluster.MaxTenantID + 1]atomic.Pointer[tenantShards]
	getTenantName func(cluster.TenantID) string
}

func (t *tenantTraffic) getCounters(request *fasthttp.RequestCtx, op gateway.Operation) *tenantCounters {
	shards := &t.tenants[httpserver.GetConn(request).Tenant]
	if shards.Load() == nil {
		shards.CompareAndSwap(nil, &tenantShards{})
	}
	return &shards.Load()[request.ConnID()%shardCount][op]
}

func (t *tenantTraffic) recordRequest(request *fasthttp.RequestCtx, op gateway.Operation) {
	t.getCounters(request, op).requests[min(max(request.Response.StatusCode()/100-2, 0), len(statusClassNames)-1)].Add(1)
}

// collectMetrics sends the series that are not zero, and returns the bytes of all tenants.
func (t *tenantTraffic) collectMetrics(metrics chan<- prometheus.Metric) (totalBytes [gateway.OperationCount]uint64) {
	for id := range t.tenants {
		shards := t.tenants[id].Load()
		for op := 0; shards != nil && op < len(operationNames); op++ {
			collectCounter := func(description *prometheus.Desc, selectCounter func(*tenantCounters) *atomic.Uint64, labels ...string) (sum uint64) {
				for shard := range shards {
					sum += selectCounter(&shards[shard][op]).Load()
				}
				if sum > 0 {
					labels = append([]string{t.getTenantName(cluster.TenantID(id)), operationNames[op]}, labels...)
					metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(sum), labels...)
				}
				return sum
			}
			for index, class := range statusClassNames {
				collectCounter(tenantRequestsMetric, func(counters *tenantCounters) *atomic.Uint64 { return &counters.requests[index] }, class)
			}
			totalBytes[op] += collectCounter(tenantBytesMetric, func(counters *tenantCounters) *atomic.Uint64 { return &counters.bytes })
		}
	}
	return totalBytes
}
