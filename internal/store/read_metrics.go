package store

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/format/needle"
)

const secondsPerDay = 24 * 60 * 60

// diskReadMetrics describes the reads that reach a disk, so that an operator can size the flash tier.
type diskReadMetrics struct{ ages, latencies *prometheus.HistogramVec }

func newDiskReadMetrics(factory promauto.Factory) diskReadMetrics {
	labels := []string{"class", "tier"}
	return diskReadMetrics{
		ages: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "haystore_store_read_age_seconds", Help: "Time since the upload of the needles whose first bytes were read from a disk.",
			Buckets: prometheus.ExponentialBuckets(secondsPerDay/4, 2, 13),
		}, labels),
		latencies: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "haystore_store_disk_read_seconds", Help: "Time of those reads in the disk and its queue.",
			Buckets: prometheus.ExponentialBuckets(0.025/64, 2, 13),
		}, labels),
	}
}

func (d *Disk) getTierName() string {
	if d.IsFlash {
		return "flash"
	}
	return "hard_disk"
}

// recordDiskRead takes bytes that begin with a needle's header. The reader verifies them, so damage is ignored here.
func (s *Shard) recordDiskRead(record []byte, tier string, latency time.Duration) {
	header, err := needle.ParseHeader(record, s.GetInfo().Salt)
	if err != nil {
		return
	}
	store, class := s.Disk.store, "image"
	if header.Layout.ContentLength > needle.MaxImageLength {
		class = "clip"
	} else {
		s.Disk.imageReads.countRead(s.GetInfo().Volume)
	}
	age := max(store.clock.GetWallTime().Sub(time.UnixMilli(header.UploadUnixMilli)), 0)
	store.metrics.diskReadsByTier.ages.WithLabelValues(class, tier).Observe(age.Seconds())
	store.metrics.diskReadsByTier.latencies.WithLabelValues(class, tier).Observe(latency.Seconds())
}
