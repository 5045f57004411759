package sitelink

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	dataBytes, redundantBytes, lostPackets, reroutedStreams prometheus.Counter
}

func newMetrics(s *Sender) *metrics {
	factory := promauto.With(s.options.Registerer)
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return getValue()
		})
	}
	addGauge("haystore_link_window_bytes", "Congestion window of the uploads to the other site.", func() float64 { return s.window.size })
	addGauge("haystore_link_round_trip_seconds", "Smoothed round trip to the relays.", func() float64 { return s.window.smoothedRoundTrip.Seconds() })
	addGauge("haystore_link_connections", "Connections to the relays.", func() (count float64) {
		for _, session := range s.sessions {
			if session != nil {
				count += float64(len(session.connections))
			}
		}
		return count
	})
	sentBytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "haystore_link_sent_bytes_total", Help: "Bytes of uploads sent to the relays.",
	}, []string{"kind"})
	return &metrics{
		dataBytes: sentBytes.WithLabelValues("data"), redundantBytes: sentBytes.WithLabelValues("redundant"),
		lostPackets: factory.NewCounter(prometheus.CounterOpts{
			Name: "haystore_link_lost_packets_total", Help: "Packets to the relays that TCP has retransmitted.",
		}),
		reroutedStreams: factory.NewCounter(prometheus.CounterOpts{
			Name: "haystore_link_reroutes_total", Help: "Moves of an open volume's appends to another relay.",
		}),
	}
}

func (m *metrics) countSentBytes(byteCount int, isRedundant bool) {
	if isRedundant {
		m.redundantBytes.Add(float64(byteCount))
	} else {
		m.dataBytes.Add(float64(byteCount))
	}
}
