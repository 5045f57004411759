package scheduler

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/resync"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// The resync simulation fills a new site from a five-year-old one, while uploads continue. The queue, the admission, the
// token bucket, the reserve, the planner, the job limits and the placement are the real ones. docs/reference/scaling.md has
// the model and the results.

var resyncSampleFactor = flag.Int64("resync.sample", 64, "volumes that each job of BenchmarkResync copies one after another")

const (
	survivorAge = 5 * year
	// smallVolumeBytes is the size of the volumes that stay replicated.
	smallVolumeBytes = 32 << 20
	// smallSampleFactor multiplies the sample factor for those.
	smallSampleFactor = 10
	jobStartDuration  = time.Second
	// electionInterval is how often all jobs are aborted.
	electionInterval = 7 * day
)

type resyncConfig struct {
	liveBytes, dailyUploadBytes float64
	smallVolumeCount            int64
	nodeCount                   int
	bitsPerSecond, sampleFactor int64
	// diskDivisor divides the size of each disk.
	diskDivisor int64
}

type resyncSimulation struct {
	*lifetimeSite
	config  resyncConfig
	surveys []protocol.VolumeSurvey
	running []*simulatedResync
	// owedUploadBytes have been uploaded and not yet placed.
	owedUploadBytes, appendedBytes float64
	linkBytes, copiedBytes         int64
	stripedBytes, monthBytes       int64
	// The times count from the start, and are zero until the event.
	monthCopiedAfter, stoppedAfter, fullAfter time.Duration
	// predictedFullAfter is what the status said when the jobs first waited for space.
	predictedFullAfter time.Duration
	grant              protocol.LinkGrant
	grantAt            time.Time
}

type simulatedResync struct {
	*runningJob
	remainingBytes int64
	// endAt is set once all bytes have arrived, and follows the targets' verification.
	endAt time.Time
}

func newResyncSimulation(t testing.TB, config resyncConfig) *resyncSimulation {
	s := &resyncSimulation{lifetimeSite: newLifetimeSite(t, lifetimeConfig{nodeCount: config.nodeCount, sampleFactor: config.diskDivisor, jobsPerNode: 4}), config: config}
	s.addVolumes(config.smallVolumeCount/smallSampleFactor, smallVolumeBytes*smallSampleFactor, 1)
	s.addVolumes((int64(config.liveBytes)-config.smallVolumeCount*smallVolumeBytes)/fullVolumeBytes, fullVolumeBytes, 2)
	for ids := s.resync.TakeSurveyBatch(); ids != nil; ids = s.resync.TakeSurveyBatch() {
		s.resync.RecordSurvey(protocol.SurveyResponse{Volumes: s.surveys[ids[0]:][:len(ids)]})
	}
	s.options.Policy.ConvertMinBytes *= config.sampleFactor * smallSampleFactor
	return s
}

func (s *resyncSimulation) addVolumes(count, sizeBytes int64, spareCount int) {
	for range count / s.config.sampleFactor {
		survey := protocol.VolumeSurvey{
			VolumeRedundancy: protocol.VolumeRedundancy{Volume: cluster.VolumeID(len(s.surveys)), SpareCount: spareCount}, IsStriped: spareCount > 1,
			SizeBytes: sizeBytes * s.config.sampleFactor, WrittenUnix: s.now.Add(-time.Duration(s.random.Int64N(int64(survivorAge)))).Unix(),
		}
		s.surveys, s.monthBytes = append(s.surveys, survey), s.monthBytes+getMonthBytes(survey)
		s.resync.AddVolume(survey.Volume)
		s.resync.MarkReady(survey.Volume)
	}
}

func getMonthBytes(survey protocol.VolumeSurvey) int64 {
	if survey.WrittenUnix < lifetimeStart.Add(-30*day).Unix() {
		return 0
	}
	return survey.SizeBytes
}

// runUntilDone returns once all volumes are copied, or uploads have filled the site.
func (s *resyncSimulation) runUntilDone() (elapsed time.Duration) {
	step := 10 * time.Second * time.Duration(s.config.sampleFactor)
	for s.resync.CountVolumes() > 0 && s.fullAfter == 0 {
		require.Less(s.t, elapsed, survivorAge, "the resync does not end")
		s.resync.ObserveSite(s.describeSite(), s.now)
		s.resync.DispatchJobs(s.now, s.startSimulatedJob)
		if len(s.running) == 0 && s.stoppedAfter == 0 && s.copiedBytes > 0 && s.resync.CountVolumes() > 0 {
			s.stoppedAfter, s.predictedFullAfter = elapsed, elapsed+time.Duration(*s.resync.GetStatus(s.now).DaysUntilFull*float64(day))
		}
		s.transferBytes(step)
		s.now, elapsed = s.now.Add(step), elapsed+step
		s.endJobs(elapsed%electionInterval < step)
		if !s.storeUploads(step) {
			s.fullAfter = elapsed
		}
	}
	return elapsed
}

// describeSite stands for Fleet.MeasureSpace.
func (s *resyncSimulation) describeSite() resync.Site {
	site := resync.Site{IsLinkUp: true, Limits: protocol.ResyncLimits{LinkBitsPerSecond: &s.config.bitsPerSecond}}
	site.MachineCount, site.AppendedBytes = len(s.nodes), int64(s.appendedBytes)
	for index := range s.candidates {
		if disk := &s.candidates[index]; !disk.IsFlash {
			site.CapacityBytes, site.FreeBytes = site.CapacityBytes+disk.Space.TotalBytes, site.FreeBytes+disk.Space.FreeBytes
		}
	}
	return site
}

// startSimulatedJob stands for Scheduler.startResync.
func (s *resyncSimulation) startSimulatedJob(id cluster.VolumeID) resync.Outcome {
	input := planner.Input{
		Policy: s.options.Policy, Now: s.now, Volume: &state.Volume{SealedUnix: lifetimeStart.Unix()}, Tombstones: roaring.New(), MachineCount: len(s.nodes),
		Resync: s.newResyncInput(id, state.Meta{RebuiltUnix: lifetimeStart.Unix()}),
	}
	input.Volume.Volume.ID, input.Volume.Sealed, input.Volume.IsExact, input.Volume.FinalLength = id, true, true, 1
	assessed := &assessment{Input: input, Decision: planner.Decide(input)}
	placed, outcome := s.placeResync(assessed, s.chooseTargets)
	if placed != nil {
		job := &simulatedResync{runningJob: newRunningJob(assessed, placed), remainingBytes: s.surveys[id].SizeBytes}
		s.running = append(s.running, job)
		s.jobs.load.addJob(placed, 1)
		s.addTargetUsage(job, 1)
	}
	return outcome
}

func (s *resyncSimulation) addTargetUsage(job *simulatedResync, sign int64) {
	for _, target := range job.targets {
		s.addUsage(target.ID, sign*job.plan.Placement.SizeBytes, 0)
	}
}

// getDiskSeconds returns how long the job's busiest target takes for one pass over its shard.
func (s *resyncSimulation) getDiskSeconds(job *simulatedResync) (seconds float64) {
	for _, target := range job.targets {
		jobCount := math.Ceil(float64(s.jobs.load.diskBytes[target.ID]) / float64(targetPasses*s.config.sampleFactor*fullVolumeBytes/cluster.NarrowWidth))
		seconds = max(seconds, jobCount*float64(job.plan.Placement.SizeBytes)/jobBytesPerSecond)
	}
	return seconds
}

// transferBytes divides the grants of one step among the jobs, in proportion to what their disks can write.
func (s *resyncSimulation) transferBytes(step time.Duration) {
	demands, totalDemand := make([]int64, len(s.running)), int64(0)
	for index, job := range s.running {
		demands[index] = min(job.remainingBytes, int64(float64(s.surveys[job.volume].SizeBytes)*step.Seconds()/s.getDiskSeconds(job)))
		totalDemand += demands[index]
	}
	share := float64(s.acquireBytes(totalDemand, step)) / float64(max(totalDemand, 1))
	for index, job := range s.running {
		if job.remainingBytes -= int64(share * float64(demands[index])); job.endAt.IsZero() && job.remainingBytes < s.surveys[job.volume].SizeBytes/1e4 {
			verification := time.Duration(s.getDiskSeconds(job) * float64(time.Second))
			volumeCount := s.config.sampleFactor
			if job.plan.Kind == metadata.BuildReplicas {
				volumeCount *= smallSampleFactor
			}
			job.endAt = s.now.Add(step/2 + verification + jobStartDuration*time.Duration(volumeCount))
		}
	}
}

// acquireBytes stands for the stores' calls of protocol.AcquireLinkBytes, with larger grants.
func (s *resyncSimulation) acquireBytes(demand int64, step time.Duration) (byteCount int64) {
	if s.grantAt.Before(s.now) {
		s.grantAt = s.now
	}
	for end := s.now.Add(step); byteCount < demand && s.grantAt.Before(end); {
		if s.grant.ByteCount == 0 {
			s.grant = s.resync.Throttle.ReserveBytes(int(s.config.bitsPerSecond/100), s.grantAt)
			s.grantAt = s.grantAt.Add(s.grant.Delay)
		}
		taken := min(s.grant.ByteCount, demand-byteCount)
		s.grant.ByteCount, byteCount = s.grant.ByteCount-taken, byteCount+taken
	}
	s.linkBytes += byteCount
	return byteCount
}

func (s *resyncSimulation) endJobs(hasElection bool) {
	s.running = slices.DeleteFunc(s.running, func(job *simulatedResync) bool {
		survey := s.surveys[job.volume]
		if hasElection { // half of the job's current volume is lost, on average
			job.remainingBytes, job.endAt = job.remainingBytes+survey.SizeBytes/s.config.sampleFactor/2, time.Time{}
		}
		if job.endAt.IsZero() || job.endAt.After(s.now) {
			return false
		}
		s.jobs.load.addJob(job.jobPlacement, -1)
		s.resync.EndJob(job.volume)
		s.resync.RemoveVolume(job.volume)
		if s.copiedBytes, s.monthBytes = s.copiedBytes+survey.SizeBytes, s.monthBytes-getMonthBytes(survey); s.monthBytes == 0 && s.monthCopiedAfter == 0 {
			s.monthCopiedAfter = s.now.Sub(lifetimeStart)
		}
		if job.plan.Kind == metadata.BuildStripe {
			s.stripedBytes += survey.SizeBytes
		}
		return true
	})
}

// storeUploads places the stripes into which the step's uploads are demoted.
func (s *resyncSimulation) storeUploads(step time.Duration) (hasSpace bool) {
	uploadBytes, volumeBytes := s.config.dailyUploadBytes*step.Seconds()/day.Seconds(), fullVolumeBytes*s.config.sampleFactor
	s.appendedBytes += cluster.ReplicasPerSite * uploadBytes
	for s.owedUploadBytes += uploadBytes; s.owedUploadBytes >= float64(volumeBytes); s.owedUploadBytes -= float64(volumeBytes) {
		request := placement.Request{Count: cluster.NarrowFragments, SizeBytes: volumeBytes / cluster.NarrowWidth, Priority: space.Reclaim}
		targets := s.chooseTargets(request)
		for _, target := range targets {
			s.addUsage(target.ID, request.SizeBytes, 0)
		}
		if len(targets) < request.Count {
			return false
		}
	}
	return true
}

func newFifthYearConfig(nodeCount int, bitsPerSecond int64) resyncConfig {
	return resyncConfig{
		liveBytes: 700e15, dailyUploadBytes: 0.5e15, smallVolumeCount: 23e6, nodeCount: nodeCount, bitsPerSecond: bitsPerSecond, sampleFactor: *resyncSampleFactor, diskDivisor: 1,
	}
}

func BenchmarkResync(b *testing.B) {
	for name, config := range map[string]resyncConfig{
		"205-nodes-100Gbit":  newFifthYearConfig(205, 100e9),
		"5300-nodes-800Gbit": newFifthYearConfig(5300, 800e9),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				s := newResyncSimulation(b, config)
				elapsed := s.runUntilDone()
				for unit, duration := range map[string]time.Duration{
					"days": elapsed, "days-to-month": s.monthCopiedAfter, "days-to-reserve": s.stoppedAfter, "days-to-full": s.fullAfter, "predicted-days-to-full": s.predictedFullAfter,
				} {
					b.ReportMetric(duration.Hours()/24, unit)
				}
				b.ReportMetric(float64(s.copiedBytes)/1e15, "PB-copied")
				b.ReportMetric(float64(s.linkBytes)/float64(s.copiedBytes), "link-bytes/byte")
			}
		})
	}
}

func newSmallResyncConfig(liveBytes float64) resyncConfig {
	return resyncConfig{liveBytes: liveBytes, dailyUploadBytes: 1e12, smallVolumeCount: 500, nodeCount: 8, bitsPerSecond: 4e9, sampleFactor: 1, diskDivisor: 16}
}

func TestResyncFillsItsBudgetWithStripes(t *testing.T) {
	t.Parallel()
	config := newSmallResyncConfig(30e12)
	s := newResyncSimulation(t, config)
	usedShare := 8 * config.liveBytes / s.runUntilDone().Seconds() / float64(config.bitsPerSecond)
	require.Zero(t, s.resync.CountVolumes())
	require.Greater(t, usedShare, 0.85)
	require.Less(t, usedShare, 1.0)
	require.InEpsilon(t, config.liveBytes, s.stripedBytes, 0.01)
}

func TestResyncIntoASmallSiteCopiesTheNewestMonthAndLeavesThreeWeeks(t *testing.T) {
	t.Parallel()
	config := newSmallResyncConfig(1e15)
	config.sampleFactor = 4
	s := newResyncSimulation(t, config)
	s.runUntilDone()
	require.Positive(t, s.monthCopiedAfter)
	require.Less(t, s.monthCopiedAfter, s.stoppedAfter)
	require.InDelta(t, 21*day, s.fullAfter-s.stoppedAfter, float64(3*day))
	require.InEpsilon(t, s.fullAfter, s.predictedFullAfter, 0.15)
}
