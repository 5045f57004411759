package rpc

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

// RegisterMetrics adds the client's counters to registerer.
func (c *Client) RegisterMetrics(registerer prometheus.Registerer) {
	registerCounter := func(name, help string, labels prometheus.Labels, count *atomic.Int64) {
		options := prometheus.CounterOpts{Name: "haystore_rpc_" + name, Help: help, ConstLabels: labels}
		registerer.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(count.Load()) }))
	}
	const callsHelp = "Calls that this process sent, by the kind of their connection."
	registerCounter("handshakes_total", "TLS handshakes that this process began.", nil, &c.handshakeCount)
	registerCounter("handshake_waits_total", "Reads and other bulk calls that waited for a new connection.", nil, &c.handshakeWaitCount)
	registerCounter("calls_total", callsHelp, prometheus.Labels{"connection": "pooled"}, &c.pooledCallCount)
	registerCounter("calls_total", callsHelp, prometheus.Labels{"connection": "multiplexed"}, &c.multiplexedCallCount)
}
