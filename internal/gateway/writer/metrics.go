package writer

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/transport/replication"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

type metrics struct {
	hedges        prometheus.Counter
	openVolumes   prometheus.Gauge
	closedVolumes *prometheus.CounterVec
	stages        *prometheus.HistogramVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		hedges: factory.NewCounter(prometheus.CounterOpts{
			Name: "haystore_writer_hedges_total", Help: "Overdue appends that were also sent to another volume.",
		}),
		openVolumes: factory.NewGauge(prometheus.GaugeOpts{
			Name: "haystore_writer_open_volumes", Help: "Volumes that this gateway appends to.",
		}),
		closedVolumes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "haystore_writer_closed_volumes_total", Help: "Volumes that this gateway closed, by reason.",
		}, []string{"reason"}),
		stages: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "haystore_writer_stage_seconds", Help: "Time of a successful append in each stage.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}, []string{"lane", "stage"}),
	}
}

// observeStages splits the time of an upload. The local stores work while the record crosses the link.
func (m *metrics) observeStages(class sitelink.Class, site cluster.Site, startedAt time.Time, winner replication.EntryStatus) {
	volumePool := [...]string{sitelink.Interactive: "images", sitelink.Bulk: "clips"}[class]
	observe := func(stage string, start, end time.Time) {
		m.stages.WithLabelValues(volumePool, stage).Observe(max(end.Sub(start), 0).Seconds())
	}
	observe("volume", startedAt, winner.AppendedAt)
	observe("local_stores", winner.AppendedAt, winner.DurableAt[site])
	observe("link", winner.AppendedAt, winner.DeliveredAt)
	observe("remote_stores", winner.DeliveredAt, winner.DurableAt[site.GetPeer()])
}
