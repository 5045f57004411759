package bench

import (
	"context"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

// Step is one part of a schedule: an open loop at Rate requests per second, or a closed loop of ClientCount clients.
type Step struct {
	Mode        Mode
	Duration    time.Duration
	Rate        float64
	ClientCount int
	// RequestCount, unless 0, ends a closed loop early. The next step still begins after Duration.
	RequestCount int
}

// RunSteps runs steps back to back from start, and returns after the last answer. No step waits for the answers of the
// previous one, so an overload leaves no gap in the offered load. Calls of observe may be concurrent.
func (g *Generator) RunSteps(ctx context.Context, start time.Time, steps []Step, observe func(stepIndex int, sample Sample)) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for index, step := range steps {
		config := g.config
		config.Duration = step.Duration
		recorder := newRecorder(config, step.Rate, start)
		stepContext, cancel := context.WithCancel(ctx)
		time.AfterFunc(time.Until(recorder.end), cancel)
		endedCount := 0
		recorder.observe = func(sample Sample) {
			observe(index, sample)
			// Each other client has one more request in flight.
			if endedCount++; step.RequestCount > 0 && endedCount+step.ClientCount > step.RequestCount {
				cancel()
			}
		}
		wakeup.Sleep(ctx, time.Until(start))
		g.workload.mode.Store(&step.Mode)
		if step.Rate > 0 {
			_ = g.runOpenLoop(ctx, start, step.Rate, recorder, &tasks) // fails only if ctx has ended
		} else {
			g.runClosedLoop(stepContext, step.ClientCount, recorder, &tasks)
		}
		start = recorder.end
	}
}
