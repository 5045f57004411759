package fleet

import (
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/mipic/haystore/internal/lab/bench"
)

const stepHelp = `A step is WORKLOAD:SECONDSs:RATE/s for an open loop, or WORKLOAD:SECONDSs:CLIENTS[:REQUESTS] for a closed one, such as
uploads:10s:256:6000, mix:15s:50000/s or reads:10s:512. The numbers are totals of all generators. A step with REQUESTS ends
after that many, and the next one still begins after SECONDS. The steps share their objects, so begin with uploads.`

var (
	stepPattern   = regexp.MustCompile(`^(uploads|reads|mix):([1-9]\d{0,3})s:([1-9]\d{0,6})(?:(/s)|:([1-9]\d{0,8}))?$`)
	workloadModes = map[string]bench.Mode{"uploads": bench.ModeUpload, "reads": bench.ModeRead, "mix": bench.ModeMix}
)

// parseSteps returns the share of one of generatorCount generators. Counts are rounded up.
func parseSteps(texts []string, generatorCount int) (steps []bench.Step, err error) {
	for _, text := range texts {
		match := stepPattern.FindStringSubmatch(text)
		if match == nil {
			return nil, fmt.Errorf("step is %q, expected a form such as mix:15s:50000/s, reads:10s:512 or uploads:10s:256:6000", text)
		}
		getNumber := func(index int) int { number, _ := strconv.Atoi(match[index]); return number } // 0 if absent
		getShare := func(index int) int { return (getNumber(index) + generatorCount - 1) / generatorCount }
		step := bench.Step{Mode: workloadModes[match[1]], Duration: time.Duration(getNumber(2)) * time.Second, RequestCount: getShare(5)}
		if match[4] != "" {
			step.Rate = float64(getNumber(3)) / float64(generatorCount)
		} else if step.ClientCount = getShare(3); step.ClientCount > maxInFlight || step.RequestCount > 0 && step.RequestCount < step.ClientCount {
			return nil, fmt.Errorf("step %q has %d clients for each generator, expected at most %d, and no more than requests", text, step.ClientCount, maxInFlight)
		}
		steps = append(steps, step)
	}
	return steps, nil
}

// getOffsets returns when each step begins, and then when the last one ends.
func getOffsets(steps []bench.Step) []time.Duration {
	offsets := []time.Duration{0}
	for index, step := range steps {
		offsets = append(offsets, offsets[index]+step.Duration)
	}
	return offsets
}
