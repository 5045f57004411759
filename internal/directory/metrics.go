package directory

import (
	"maps"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

const metricPrefix = "haystore_directory_"

// metrics holds the counters, which outlast terms.
type metrics struct {
	deletedNeedles, rollbacks, repairedTombstoneSets prometheus.Counter
	finishedJobs, recoveries                         *prometheus.CounterVec
}

func newMetrics(d *Directory) *metrics {
	if d.options.Registerer != nil {
		d.options.Registerer.MustRegister(statusCollector{d})
	}
	factory := promauto.With(d.options.Registerer)
	return &metrics{
		deletedNeedles: factory.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "deleted_needles_total", Help: "Tombstones that this member committed for its site's gateways.",
		}),
		rollbacks: factory.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "rollbacks_total", Help: "Times that this member, as leader, gave a rolled-back directory a new incarnation.",
		}),
		repairedTombstoneSets: factory.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "repaired_tombstone_sets_total", Help: "Volumes for which a comparison with the other site found tombstones missing here.",
		}),
		finishedJobs: factory.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "jobs_total", Help: "Finished jobs by purpose and result.",
		}, []string{"purpose", "result"}),
		recoveries: factory.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "seal_recoveries_total", Help: "Attempts at seal recovery by result.",
		}, []string{"result"}),
	}
}

// statusCollector derives gauges from the status at each scrape. Only the leader reports those of the site.
type statusCollector struct {
	directory *Directory
}

// Describe declares nothing, because the set of gauges depends on leadership.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

// gaugeSink sends a gauge with at most one label, given as its name and value.
type gaugeSink chan<- prometheus.Metric

func (s gaugeSink) sendGauge(name, help string, value float64, label ...string) {
	labelCount := len(label) / 2
	description := prometheus.NewDesc(metricPrefix+name, help, label[:labelCount], nil)
	s <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, label[labelCount:]...)
}

func (s gaugeSink) sendFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	s.sendGauge(name, help, value)
}

func (c statusCollector) Collect(collected chan<- prometheus.Metric) {
	sink, d := gaugeSink(collected), c.directory
	meta := d.state.GetMeta()
	sessionCount, volumeCount := d.leases.CountSessions()
	sink.sendFlag("imported", "Whether the directory has imported the other site's state.", meta.IsImported())
	sink.sendFlag("disks_unconfirmed", "Whether the member needs the other site or \"admin confirm-disks\" to grant leases.", d.state.AwaitsConfirmation())
	sink.sendGauge("cluster_version", "The committed cluster version.", float64(meta.ClusterVersion))
	sink.sendGauge("backup_timestamp_seconds", "When the last complete backup of this site's directory was saved, or 0.", float64(meta.BackupUnix))
	sink.sendGauge("uncounted_delete_bytes", "Size of the deleted IDs that the usage does not reflect yet.", float64(meta.UncountedBytes))
	sink.sendGauge("lease_sessions", "Lease sessions on this member.", float64(sessionCount))
	sink.sendGauge("leased_volumes", "Volumes with a subscriber on this member.", float64(volumeCount))
	_ = d.state.View(func(view state.View) error { // a failed read omits the gauge
		summary, err := view.GetHistorySummary()
		if err == nil {
			sink.sendGauge("unarchived_history_bytes", "Size of the delete history in the directory's state.", float64(summary.ByteCount))
		}
		return err
	})
	if l := d.leader.Load(); l != nil {
		for class, count := range meta.VolumeCounts {
			sink.sendGauge("volumes", "Volumes by stage.", float64(count), "stage", state.Class(class).String())
		}
		sink.sendGauge("wide_volumes", "Striped volumes whose stripe is 10+2.", float64(meta.WideCount))
		sink.sendGauge("oldest_unerased_delete_age_seconds", "Age of the oldest delete whose bytes are still in this site.", l.GetOldestGarbageAge(time.Now()).Seconds())
		sink.sendGauge("part_collection_blocked_seconds", "Longest time for which the search for one writer's abandoned parts has failed.", l.collector.GetBlockedDuration().Seconds())
		step, outage := d.getClockGauges()
		sink.sendGauge("clock_step_seconds", "How far most wall clocks have stepped ahead of the elapsed time.", step.Seconds())
		sink.sendGauge("clock_gap_seconds", "How far they are ahead of it after an outage. Expiry and erasure are late by that.", outage.Seconds())
		sink.sendGauge("delete_history_size_bytes", "The setting delete_history_size.", float64(d.options.Config.DeleteHistorySize))
		sink.sendGauge("erase_deadline_seconds", "The setting erase_deadline.", d.options.Config.EraseDeadline.Get().Seconds())
		status := l.describeSite(protocol.SiteStatusRequest{OmitHealthyDisks: true})
		if status.MassFailure { // the scheduler then counts the shards of silent nodes as available
			l.fillAuditStatus(l.term, &status)
		}
		sink.sendSiteGauges(status)
	}
}

func (s gaugeSink) sendSiteGauges(status protocol.SiteStatus) {
	if table := status.Directory.Table; table != nil {
		s.sendGauge("table_ranges", "Ranges of the name table.", float64(table.RangeCount))
		s.sendGauge("degraded_table_ranges", "Ranges of the name table that lack a leader or a replica.", float64(table.DegradedCount))
	}
	s.sendFlag("link_up", "Whether the other site's directory confirms pushes.", status.Link.Up)
	s.sendFlag("accepts_uploads", "Whether this site can take its part in a new volume.", status.UploadProblem == "")
	s.sendFlag("mass_failure", "Whether repair is paused because too many nodes are failing.", status.MassFailure)
	s.sendGauge("link_round_trip_seconds", "Duration of the last push.", status.Link.RoundTrip.Seconds())
	s.sendGauge("unconfirmed_records", "Records that the other site has not confirmed.", float64(status.Link.UnconfirmedCount))
	volumes := status.Volumes
	for redundancy, count := range map[string]int64{"degraded": volumes.Degraded, "at_risk": volumes.AtRisk, "unreadable": volumes.Unreadable} {
		s.sendGauge("short_volumes", "Volumes that are short of copies in this site.", float64(count), "redundancy", redundancy)
	}
	s.sendGauge("incomplete_volumes", "Volumes with missing needles whose loss is not accepted.", float64(volumes.Incomplete))
	s.sendGauge("rack_violations", "Volumes whose shards could be spread over more racks.", float64(volumes.RackViolations))
	s.sendGauge("unconfirmed_volumes", "Volumes that may have more needles on a silent node or in an unreadable file.", float64(volumes.Unconfirmed))
	for purpose, count := range status.Jobs.RunningCounts {
		s.sendGauge("running_jobs", "Running jobs by purpose.", float64(count), "purpose", purpose)
		s.sendGauge("waiting_jobs", "Jobs that wait for capacity or a retry.", float64(status.Jobs.BacklogCounts[purpose]), "purpose", purpose)
		s.sendGauge("jobs_waiting_for_space", "Waiting jobs for which no disk has space.", float64(status.Jobs.NoSpaceCounts[purpose]), "purpose", purpose)
	}
	s.sendFlag("jobs_yielding", "1 while the jobs without a near deadline wait for the end of a peak.", status.Jobs.IsYielding)
	s.sendResyncGauges(status.Resync)
	if status.UsedShare != nil {
		s.sendGauge("used_share", "Stored bytes over stored and free bytes, on the hard disks in service.", *status.UsedShare)
	}
	nodeCounts := map[cluster.Health]int{cluster.Healthy: 0, cluster.Suspect: 0, cluster.Down: 0, cluster.Probation: 0}
	diskCounts := maps.Clone(nodeCounts)
	delete(diskCounts, cluster.Healthy)
	var total protocol.Usage
	for _, node := range status.Nodes {
		nodeCounts[node.Health]++
		for _, disk := range node.Disks {
			if disk.Health != cluster.Healthy && node.Health == cluster.Healthy {
				diskCounts[disk.Health]++
			}
		}
		total.StoredBytes += node.StoredBytes
		total.FreeBytes += node.FreeBytes
	}
	for health, count := range nodeCounts {
		s.sendGauge("nodes", "Nodes by health.", float64(count), "health", health.String())
	}
	for health, count := range diskCounts {
		s.sendGauge("unhealthy_disks", "Unhealthy disks of healthy nodes, by health.", float64(count), "health", health.String())
	}
	s.sendGauge("stored_bytes", "Size of all closed copies in this site.", float64(total.StoredBytes))
	s.sendGauge("free_bytes", "Free space on all disks in this site.", float64(total.FreeBytes))
}
