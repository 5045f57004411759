package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/cluster/errcode"
)

type metrics struct {
	reads, readBytes, diskReads, cacheMisses prometheus.Counter
	noLeaseRefusals, overloadRefusals        prometheus.Counter
	busyRefusals                             prometheus.Counter
	appends, appendBytes                     prometheus.Counter
	badNeedles, diskErrors, removals         prometheus.Counter
	flashCacheWrittenBytes, flashCacheErrors prometheus.Counter
	syncSeconds                              prometheus.Histogram
	diskReadsByTier                          diskReadMetrics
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
		diskReadsByTier:        newDiskReadMetrics(factory),
		reads:                  newCounter("haystore_store_reads_total", "Needle reads that returned bytes."),
		readBytes:              newCounter("haystore_store_read_bytes_total", "Bytes that needle reads returned."),
		diskReads:              newCounter("haystore_store_disk_reads_total", "File reads for needle reads, whether or not the page cache served them."),
		cacheMisses:            newCounter("haystore_store_page_cache_misses_total", "File reads for needle reads that waited for the disk."),
		noLeaseRefusals:        refusals.WithLabelValues("no_lease"),
		overloadRefusals:       refusals.WithLabelValues("overloaded"),
		busyRefusals:           refusals.WithLabelValues("busy"),
		appends:                newCounter("haystore_store_appends_total", "Needles appended and synced."),
		appendBytes:            newCounter("haystore_store_append_bytes_total", "Bytes appended and synced."),
		badNeedles:             newCounter("haystore_store_bad_needle_reports_total", "Reports of needles that failed a read or a reader's check."),
		diskErrors:             newCounter("haystore_store_disk_errors_total", "I/O errors on all disks."),
		removals:               newCounter("haystore_store_removals_total", "Removal orders executed."),
		flashCacheWrittenBytes: newCounter("haystore_store_flash_cache_written_bytes_total", "Bytes that the flash cache has written."),
		flashCacheErrors:       newCounter("haystore_store_flash_cache_errors_total", "Reads and writes of the flash cache that failed."),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "haystore_store_sync_seconds", Help: "Duration of group commits and of idle disks' probes.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 2, 16),
		}),
	}
}

// countRefusal returns err, which may be nil.
func (m *metrics) countRefusal(err error) error {
	switch errcode.GetCode(err) {
	case errcode.NoLease:
		m.noLeaseRefusals.Inc()
	case errcode.Overloaded:
		m.overloadRefusals.Inc()
	case errcode.Busy:
		m.busyRefusals.Inc()
	default:
	}
	return err
}

// registerDiskGauges exports the state of the disks.
func (s *Store) registerDiskGauges(registerer prometheus.Registerer) {
	options := prometheus.GaugeOpts{Name: "haystore_store_refused_disks", Help: "Configured disks that the store could not open."}
	promauto.With(registerer).NewGaugeFunc(options, func() float64 {
		s.diskMutex.RLock()
		defer s.diskMutex.RUnlock()
		return float64(len(s.refusedDisks))
	})
	options = prometheus.GaugeOpts{Name: "haystore_store_flash_cache_entries", Help: "Images in the flash cache."}
	promauto.With(registerer).NewGaugeFunc(options, func() (entryCount float64) {
		for _, disk := range s.ListDisks() {
			entryCount += float64(disk.flashCache.GetEntryCount())
		}
		return entryCount
	})
	for _, gauge := range []struct {
		name, help string
		getValue   func(disk *Disk) float64
	}{
		{"haystore_store_disk_capacity_bytes", "Size of the file system.", func(disk *Disk) float64 { return float64(disk.getReport().CapacityBytes) }},
		{"haystore_store_disk_free_bytes", "Free space above the reserve.", func(disk *Disk) float64 { return float64(disk.getReport().FreeBytes) }},
		{"haystore_store_disk_oldest_pending_seconds", "Age of the oldest unfinished operation.", func(disk *Disk) float64 { return disk.getReport().OldestPending.Seconds() }},
		{"haystore_store_disk_copies", "Mounted replicas and fragments.", func(disk *Disk) float64 { return float64(len(disk.ListShards())) }},
		{"haystore_store_disk_open_volumes", "Copies that take appends.", func(disk *Disk) float64 { return float64(disk.openVolumes.GetUsed()) }},
		{"haystore_store_disk_writable", "0 if the disk has failed or is a clone, otherwise 1.", func(disk *Disk) float64 {
			if disk.checkWritable() != nil {
				return 0
			}
			return 1
		}},
	} {
		s.RegisterDiskGauge(registerer, gauge.name, gauge.help, gauge.getValue)
	}
}

// RegisterDiskGauge exports a value for each disk in use, labelled with its path. registerer may be nil.
func (s *Store) RegisterDiskGauge(registerer prometheus.Registerer, name, help string, getValue func(*Disk) float64) {
	if registerer != nil {
		registerer.MustRegister(diskGauge{s, prometheus.NewDesc(name, help, []string{"disk"}, nil), getValue})
	}
}

type diskGauge struct {
	store       *Store
	description *prometheus.Desc
	getValue    func(*Disk) float64
}

func (g diskGauge) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- g.description }

func (g diskGauge) Collect(values chan<- prometheus.Metric) {
	for _, disk := range g.store.ListDisks() {
		values <- prometheus.MustNewConstMetric(g.description, prometheus.GaugeValue, g.getValue(disk), disk.Path)
	}
}
