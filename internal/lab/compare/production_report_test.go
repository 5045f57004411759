package compare

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/lab/diskemulator"
)

func TestRunWithoutSteadyStateOrColdMissesDoesNotPass(t *testing.T) {
	bed := &testbed{options: &productionOptions{nodesPerSite: 7}, profile: listProfiles()[0]}
	for expectedMiss, change := range map[string]func(*loadRun){
		"":         func(*loadRun) {},
		"scrub":    func(run *loadRun) { run.end.scrubbedBytes /= 2 },
		"deferred": func(run *loadRun) { run.deferredBytes = 1e9 },
		"per cold": func(run *loadRun) { run.result.ColdReadCount *= 2 },
	} {
		run := loadRun{
			result: &bench.Result{Config: bench.Config{Duration: time.Second}, ColdReadCount: 100},
			end: counters{
				hard: diskemulator.Usage{diskemulator.RandomRead: {TransferCount: 100}}, scrubbedBytes: scrubBytesPerSecond * float64(bed.getDiskCount()),
			},
		}
		change(&run)
		var measured report
		if bed.reportDiskWork(&measured, run); expectedMiss == "" {
			require.Empty(t, measured.missedTargets)
		} else {
			require.Len(t, measured.missedTargets, 1)
			require.Contains(t, measured.missedTargets[0], expectedMiss)
		}
	}
}

func TestOneFailureOrALateTailMissesTheTarget(t *testing.T) {
	bed := &testbed{options: &productionOptions{options: &options{linkRoundTrip: 20 * time.Millisecond}, limitFactor: 1}, profile: listProfiles()[0]}
	var measured report
	bed.reportSummary(&measured, "", bench.Summary{MissCount: 1, Classes: map[bench.Class]bench.ClassSummary{bench.ImageRead: {P99: 26}, bench.ImageUpload: {P99: 70}}})
	require.Equal(t, []string{"image read p99 ms is 26, expected at most 25", "1 requests failed"}, measured.missedTargets)
}
