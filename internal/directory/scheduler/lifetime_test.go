package scheduler

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

// The lifetime simulation runs one site through years of uploads, deletes, restarts and disk failures. The planner, the job
// limits, the placement and the state's commands are the real ones. docs/reference/scaling.md has the model and the results.

var (
	lifetimeNodeCount          = flag.Int("lifetime.nodes", 0, "initial nodes of TestLifetime, which is skipped with 0")
	lifetimeSampleFactor       = flag.Int64("lifetime.sample", 16, "real volumes that each simulated one stands for")
	lifetimeDailyBytes         = flag.Float64("lifetime.daily-bytes", 0.1e15, "uploads of a fleet that starts with 1,500 nodes in each site")
	lifetimeJobsPerNode        = flag.Int("lifetime.jobs-per-node", 4, "directory.jobs_per_node")
	lifetimeUploadGatewayCount = flag.Int("lifetime.upload-gateways", cluster.MaxUploadGateways, "gateways in each site of the whole fleet that take uploads")
	lifetimeWideStripesAfter   = flag.Duration("lifetime.wide-after", 180*day, "directory.wide_stripes_after")
	lifetimeHasMixedDisks      = flag.Bool("lifetime.mixed", false, "halve the hard disks of every second rack")
)

const (
	day            = 24 * time.Hour
	year           = 365 * day
	fleetNodeCount = 1500
	trashRetention = 3 * day
	eraseDeadline  = 30 * day
)

type lifetimeConfig struct {
	nodeCount int
	// sampleFactor divides the gateways, the uploads and the capacity of each disk. A job occupies its slots that many times
	// longer than it runs, so the slots are as busy as in the real site.
	sampleFactor int64
	dailyBytes   float64
	jobsPerNode  int
	// hasMixedDisks halves the hard disks of every second rack.
	hasMixedDisks    bool
	wideStripesAfter time.Duration
}

// lifetimeTotals accumulate between two reports.
type lifetimeTotals struct {
	// transferBytes covers the hard disks, by purpose.
	transferBytes                     map[planner.Purpose]int64
	flashWriteBytes, networkBytes     int64
	capacityByteDays                  float64
	nodeDays, hardDiskByteDays        float64
	maxDiskShare                      float64
	sealCounts                        map[string]int
	maxPurgeAge, maxWait, maxRebuild  time.Duration
	jobCount, abortCount, failedDisks int
	peakJobCount                      int
}

// lifetimeReport has the figures that have a target.
type lifetimeReport struct {
	fullDiskTimeShare, coldStripedShare float64
	storedPerLiveByte                   float64
	maxPurgeAge, maxWait                time.Duration
	flash                               flashReport
}

func (r lifetimeReport) listMisses() (misses []string) {
	for miss, isMet := range map[string]bool{
		"disk time": r.fullDiskTimeShare <= 0.25, "stripes": r.coldStripedShare >= 0.99,
		"erase deadline": r.maxPurgeAge <= eraseDeadline, "backlog": r.maxWait <= eraseDeadline/10,
		"flash writes": r.flash.driveWritesPerDay <= 1,
	} {
		if !isMet {
			misses = append(misses, miss)
		}
	}
	return misses
}

// runPeriod logs the period's figures, scaled to the whole fleet.
func (s *lifetimeSite) runPeriod(duration time.Duration) lifetimeReport {
	s.totals = lifetimeTotals{transferBytes: map[planner.Purpose]int64{}, sealCounts: map[string]int{}}
	s.runEvents(s.now.Add(duration))
	var classCounts [state.ClassCount]float64
	var droppedCount int
	var liveBytes, storedBytes, coldBytes, coldStripedBytes, shardCount, recordBytes, tombstoneCount float64
	for _, v := range s.volumes {
		s.chargeScrubs(v)
		s.observeDelays(v)
		if tombstoneCount += float64(v.countDeletes(s.now)); v.IsDropped() {
			droppedCount++
			continue
		}
		classCounts[v.GetClass()]++
		route, deletedCount := v.GetRoute(), v.countDeletes(s.now)
		encoded, err := cbor.Marshal([]any{v.Volume, state.FeedEntry{Route: &route}})
		require.NoError(s.t, err)
		sizeBytes := float64(v.FinalLength-deletedCount) * float64(v.volumePool.needleBytes)
		liveBytes, shardCount, recordBytes = liveBytes+sizeBytes, shardCount+float64(len(v.Shards)), recordBytes+float64(len(encoded))
		for _, stored := range v.Shards {
			storedBytes += float64(stored.SizeBytes)
		}
		if v.Sealed && s.now.Sub(time.Unix(v.SealedUnix, 0)) > s.options.Policy.ConvertAfter {
			if coldBytes += sizeBytes; v.GetClass() == state.Striped {
				coldStripedBytes += sizeBytes
			}
		}
	}
	totals, sampleFactor, nodeCount := s.totals, float64(s.sampleFactor), float64(len(s.nodes))
	fleetFactor, yearlyNodeFactor := sampleFactor*fleetNodeCount/float64(s.nodeCount), sampleFactor*365/totals.nodeDays
	meanFill := totals.hardDiskByteDays / totals.capacityByteDays
	var yearlyBytes, fullDiskBytes float64
	var details strings.Builder
	for _, purpose := range append([]planner.Purpose{scrubPurpose, purgePurpose}, planner.Purposes...) {
		byteCount := float64(totals.transferBytes[purpose]) * yearlyNodeFactor / hardDisksPerNode
		yearlyBytes += byteCount
		fmt.Fprintf(&details, " %s %.1f", purpose, byteCount/1e12)
		if purpose == scrubPurpose || purpose == purgePurpose || purpose == planner.Compact || purpose == planner.Repair { // the others follow the uploads
			byteCount /= meanFill
		}
		fullDiskBytes += byteCount
	}
	report := lifetimeReport{
		fullDiskTimeShare: fullDiskBytes / backgroundBytesPerDiskSecond / year.Seconds(),
		coldStripedShare:  coldStripedBytes / coldBytes, maxPurgeAge: totals.maxPurgeAge, maxWait: totals.maxWait,
		flash: s.measureFlash(), storedPerLiveByte: 2 * storedBytes / liveBytes,
	}
	getMillions := func(count int) float64 { return float64(count) * fleetFactor / 1e6 }
	s.t.Logf(`day %d: %.0f nodes, %.0f PB live, %.2f stored bytes in two sites for each, %.2f%% of cold bytes in stripes
hard disk: %.0f%% full on average and %.1f%% at most, %.0f TB a year:%s; if full, %.0f TB and %.1f%% of its time
node: %.2f TB a day to flash, at most %.2f Gbit/s for jobs, %.0f shards
oldest unerased delete %.1f days; longest wait of a job %.1f hours; %d disks failed, slowest rebuild %.1f hours
millions: %.1f jobs, %.2f aborted; sealed %.2f full, %.2f by restart, %.2f by age or erasure; now %.2f replicated, %.2f striped, %.2f dropped
directory: %.1f GB of volume records and routes, %.0f billion tombstones`,
		s.now.Sub(lifetimeStart)/day, nodeCount*fleetFactor/sampleFactor, liveBytes*fleetFactor/1e15, report.storedPerLiveByte, 100*report.coldStripedShare,
		100*meanFill, 100*totals.maxDiskShare, yearlyBytes/1e12, &details, fullDiskBytes/1e12, 100*report.fullDiskTimeShare,
		float64(totals.flashWriteBytes)*yearlyNodeFactor/365e12, float64(totals.networkBytes)*yearlyNodeFactor*8/1e9/year.Seconds(), shardCount*sampleFactor/nodeCount,
		totals.maxPurgeAge.Hours()/24, totals.maxWait.Hours(), totals.failedDisks, totals.maxRebuild.Hours(),
		getMillions(totals.jobCount), getMillions(totals.abortCount),
		getMillions(totals.sealCounts["full"]), getMillions(totals.sealCounts["restart"]), getMillions(totals.sealCounts["deadline"]),
		classCounts[state.Replicated]*fleetFactor/1e6, classCounts[state.Striped]*fleetFactor/1e6, getMillions(droppedCount),
		recordBytes*fleetFactor/1e9, tombstoneCount*fleetFactor/1e9)
	s.t.Log(report.flash)
	return report
}

// observeDelays must be called before a volume's job starts, and before its garbage is erased.
func (s *lifetimeSite) observeDelays(v *lifetimeVolume) {
	s.totals.maxPurgeAge = max(s.totals.maxPurgeAge, s.now.Sub(cmp.Or(v.oldestDeleteAt, s.now)))
	s.totals.maxWait = max(s.totals.maxWait, s.now.Sub(cmp.Or(v.queuedAt, s.now)))
}

func TestLifetime(t *testing.T) {
	if *lifetimeNodeCount == 0 {
		t.Skip("takes many minutes; set -lifetime.nodes")
	}
	site := newLifetimeSite(t, lifetimeConfig{*lifetimeNodeCount, *lifetimeSampleFactor, *lifetimeDailyBytes, *lifetimeJobsPerNode, *lifetimeHasMixedDisks, *lifetimeWideStripesAfter})
	for range 5 {
		if misses := site.runPeriod(year).listMisses(); misses != nil {
			t.Error("missed targets:", misses)
		}
	}
	t.Logf("the volumes are %.2f times as many as full ones would be", site.getVolumeRatio())
}

// getVolumeRatio divides the count of the sealed volumes that are not dropped by that of full volumes for the same uploads.
func (s *lifetimeSite) getVolumeRatio() float64 {
	var volumeCount, uploadedBytes float64
	for _, v := range s.volumes {
		if v.Sealed && !v.IsDropped() {
			volumeCount, uploadedBytes = volumeCount+1, uploadedBytes+float64(v.FinalLength)*float64(v.volumePool.needleBytes)
		}
	}
	return volumeCount * fullVolumeBytes / uploadedBytes
}

func TestVolumesGrowWithTheData(t *testing.T) {
	t.Parallel()
	site := newLifetimeSite(t, lifetimeConfig{nodeCount: 375, sampleFactor: 48, dailyBytes: 0.1e15, jobsPerNode: 4})
	site.runPeriod(8 * restartInterval)
	require.Less(t, site.getVolumeRatio(), 1.2)
}

func TestBackgroundWorkMeetsItsTargetsForFourMonths(t *testing.T) {
	t.Parallel()
	site := newLifetimeSite(t, lifetimeConfig{nodeCount: 24, sampleFactor: 16, dailyBytes: 0.5e15, jobsPerNode: 4})
	site.scheduleEvent(site.now.Add(50*day), site.replaceRandomDisk)
	require.Empty(t, site.runPeriod(120*day).listMisses())
	require.Positive(t, site.totals.transferBytes[planner.Repair])
	require.Positive(t, site.totals.transferBytes[planner.Demote])
}

func TestLifetimeReportShowsASiteThatStopsItsJobs(t *testing.T) {
	t.Parallel()
	site := newLifetimeSite(t, lifetimeConfig{nodeCount: 24, sampleFactor: 16, dailyBytes: 0.1e15, jobsPerNode: 4})
	site.scheduleEvent(site.now.Add(20*day), func() { site.options.JobsPerNode = 0 })
	require.ElementsMatch(t, []string{"stripes", "backlog"}, site.runPeriod(60*day).listMisses(), "a purge in place needs no job")
	site.arePurgesStopped = true
	require.ElementsMatch(t, []string{"stripes", "erase deadline", "backlog"}, site.runPeriod(40*day).listMisses())
}

// Every source is a partner of the failed disk's machine, and the busiest partner has about twice its share.
func TestDiskOfReplicasIsRebuiltWithinTwoHours(t *testing.T) {
	if *lifetimeNodeCount == 0 {
		t.Skip("set -lifetime.nodes 1500")
	}
	const diskCount, repairGrace = 40, 10 * time.Minute
	site := newLifetimeSite(t, lifetimeConfig{nodeCount: *lifetimeNodeCount, sampleFactor: 1, jobsPerNode: *lifetimeJobsPerNode})
	var durations []time.Duration
	for range diskCount {
		failed := site.disks[site.nodes[site.random.IntN(len(site.nodes))].Disks[1]]
		site.fillWithReplicas(site.candidates[failed.candidateIndex])
		site.totals = lifetimeTotals{transferBytes: map[planner.Purpose]int64{}}
		site.replaceDisk(site.candidates[failed.candidateIndex].ID)
		site.runEvents(site.now.Add(restartInterval))
		durations = append(durations, site.totals.maxRebuild+repairGrace)
	}
	slices.Sort(durations)
	t.Logf("rebuild of %d disks: median %s, slowest %s", diskCount, durations[diskCount/2], durations[diskCount-1])
	require.Less(t, durations[diskCount-1], 2*time.Hour)
}
