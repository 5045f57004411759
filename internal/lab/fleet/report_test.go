package fleet

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/lab/compare"
)

var testStart = time.Unix(1_000_000, 0)

func TestParseStepsDividesTotalsAmongGenerators(t *testing.T) {
	steps, err := parseSteps([]string{"uploads:10s:9:100", "mix:2s:10/s", "reads:1s:8"}, 4)
	require.NoError(t, err)
	require.Equal(t, []bench.Step{
		{Mode: bench.ModeUpload, Duration: 10 * time.Second, ClientCount: 3, RequestCount: 25},
		{Mode: bench.ModeMix, Duration: 2 * time.Second, Rate: 2.5},
		{Mode: bench.ModeRead, Duration: time.Second, ClientCount: 2},
	}, steps)
	for _, text := range []string{"", "mix:0s:8", "mix:1:8", "mix:1s:0/s", "other:1s:8", "mix:1s:8/s:100", "mix:1s:64:8", "mix:1s:1000000"} {
		_, err := parseSteps([]string{text}, 4)
		require.Error(t, err, text)
	}
}

// writeSamples writes the file of a killed machine, whose counters grew at constant rates between two seconds of the run.
func writeSamples(t *testing.T, o *options, m machine, firstSecond, lastSecond int, rates map[string]float64) {
	file, err := o.createResultFile(fmt.Sprint(m.getName(), firstSecond, samplesSuffix))
	require.NoError(t, err)
	for second := firstSecond; second <= lastSecond; second++ {
		sample := machineSample{Host: m.Host, UnixMillis: testStart.UnixMilli() + int64(1000*second), Counters: map[string]float64{}}
		for name, rate := range rates {
			sample.Counters[name] = rate * float64(second-firstSecond)
		}
		require.NoError(t, file.appendRecord(sample))
	}
	require.NoError(t, file.File.Close())
}

// writeLoad writes the result of 500 reads in each of 4 seconds, of which the last fails with lastErr.
func writeLoad(t *testing.T, o *options, m machine, latency time.Duration, lastErr error) {
	recorder := loadRecorder{start: testStart, offsets: []time.Duration{0, 4 * time.Second}, loadResult: loadResult{
		Machine: m, StartUnix: testStart.Unix(), StepTexts: []string{"reads:4s:1000/s"}, Steps: []stepResult{{Classes: tally{}}},
		ErrorCounts: map[string]int64{}, Examples: map[string]string{},
	}}
	for index := range 2000 {
		recorder.recordRequest(0, bench.Sample{Class: bench.ImageRead, DueTime: testStart.Add(time.Duration(index/500) * time.Second), Latency: latency, ByteCount: 1000})
	}
	recorder.recordRequest(0, bench.Sample{Class: bench.ImageRead, DueTime: testStart.Add(4 * time.Second), Err: lastErr})
	require.NoError(t, o.saveRecord("run."+m.getName()+loadSuffix, recorder.loadResult))
}

func TestReportMergesMachinesThatWereKilledStarvedOrLost(t *testing.T) {
	o := &options{resultDirectory: t.TempDir(), runName: "run", maxSteal: 0.12}
	o.layout.addMachines(nodeRole, 0, []string{"restarted", "lost"})
	o.layout.addMachines(generatorRole, 0, []string{"quiet", "starved"})
	restarted, quiet, starved := o.layout.Machines[0], o.layout.Machines[2], o.layout.Machines[3]
	nodeRates := map[string]float64{programUser: 0.4, "user": 0.4, "idle": 0.6}
	writeSamples(t, o, restarted, -5, 1, nodeRates)
	writeSamples(t, o, restarted, 2, 9, nodeRates)
	writeSamples(t, o, quiet, 0, 4, map[string]float64{"idle": 1})
	writeSamples(t, o, starved, 0, 4, map[string]float64{"idle": 0.5, "steal": 0.5})
	writeLoad(t, o, quiet, 200*time.Microsecond, os.ErrDeadlineExceeded)
	writeLoad(t, o, starved, 500*time.Millisecond, bench.ErrWrongAnswer)
	require.NoError(t, o.saveRecord("node"+costsSuffix, compare.RequestCosts{Read: compare.Cost{PerCall: 10e-6, PerByte: 50e-9}}))

	var output strings.Builder
	require.ErrorIs(t, o.writeReport(&output), bench.ErrWrongAnswer)
	for _, expected := range []string{
		"CPU time:** lost\n",
		"| reads:4s:1000/s | 1000 | 2 (0.05%) | 0.2 / 0.2 |", // the goodput of both generators, and the latency of one
		"| 1 by steal |",
		"| reads:4s:1000/s | 300 | 60 | 5.0 | 0 | 0 | 40; 0; 0; 0; 60; 0 |", // 3 s at 0.4 cores for 4,000 answers
		"Wrong answers: 1.",
		"1 x image_read: timeout",
	} {
		require.Contains(t, output.String(), expected)
	}
}
