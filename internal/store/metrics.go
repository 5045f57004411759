package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/rpc"
)

type metrics struct {
	reads, readBytes, diskReads, cacheMisses prometheus.Counter
	noLeaseRefusals, overloadRefusals        prometheus.Counter
	busyRefusals                             prometheus.Counter
	appends, appendBytes                     prometheus.Counter
	badNeedles, diskErrors, removals         prometheus.Counter
	syncSeconds                              prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	refusals := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "haystore_store_read_refusals_total", Help: "Needle reads that were refused, by reason.",
	}, []string{"reason"})
	return metrics{
		reads:            newCounter("haystore_store_reads_total", "Needle reads that returned bytes."),
		readBytes:        newCounter("haystore_store_read_bytes_total", "Bytes that needle reads returned."),
		diskReads:        newCounter("haystore_store_disk_reads_total", "File reads for needle reads, whether or not the page cache served them."),
		cacheMisses:      newCounter("haystore_store_page_cache_misses_total", "File reads for needle reads that waited for the disk."),
		noLeaseRefusals:  refusals.WithLabelValues("no_lease"),
		overloadRefusals: refusals.WithLabelValues("overloaded"),
		busyRefusals:     refusals.WithLabelValues("busy"),
		appends:          newCounter("haystore_store_appends_total", "Needles appended and synced."),
		appendBytes:      newCounter("haystore_store_append_bytes_total", "Bytes appended and synced."),
		badNeedles:       newCounter("haystore_store_bad_needle_reports_total", "Reports of needles that failed a read or a reader's check."),
		diskErrors:       newCounter("haystore_store_disk_errors_total", "I/O errors on all disks."),
		removals:         newCounter("haystore_store_removals_total", "Removal orders executed."),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "haystore_store_sync_seconds", Help: "Duration of group commits and of idle disks' probes.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 2, 16),
		}),
	}
}

// countRefusal returns err, which may be nil.
func (m *metrics) countRefusal(err error) error {
	switch rpc.GetCode(err) {
	case rpc.CodeNoLease:
		m.noLeaseRefusals.Inc()
	case rpc.CodeOverloaded:
		m.overloadRefusals.Inc()
	case rpc.CodeBusy:
		m.busyRefusals.Inc()
	default:
	}
	return err
}

// registerDiskGauges exports the disk's state, labelled with its path.
func registerDiskGauges(registerer prometheus.Registerer, disk *Disk) {
	for _, gauge := range []struct {
		name, help string
		getValue   func() float64
	}{
		{"haystore_store_disk_capacity_bytes", "Size of the file system.", func() float64 { return float64(disk.getReport().CapacityBytes) }},
		{"haystore_store_disk_free_bytes", "Free space above the reserve.", func() float64 { return float64(disk.getReport().FreeBytes) }},
		{"haystore_store_disk_oldest_pending_seconds", "Age of the oldest unfinished operation.", func() float64 { return disk.getReport().OldestPending.Seconds() }},
		{"haystore_store_disk_copies", "Mounted replicas and fragments.", func() float64 { return float64(len(disk.ListCopies())) }},
		{"haystore_store_disk_open_volumes", "Copies that take appends.", func() float64 { return float64(disk.openVolumes.GetUsed()) }},
		{"haystore_store_disk_writable", "0 if the disk has failed or is a clone, otherwise 1.", func() float64 {
			if disk.checkWritable() != nil {
				return 0
			}
			return 1
		}},
	} {
		options := prometheus.GaugeOpts{Name: gauge.name, Help: gauge.help, ConstLabels: prometheus.Labels{"disk": disk.Path}}
		promauto.With(registerer).NewGaugeFunc(options, gauge.getValue)
	}
}
