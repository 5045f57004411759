package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/lab/compare"
)

// report holds the results of one run.
type report struct {
	*options
	output    io.Writer
	loads     []loadResult
	timelines timelines
	// costs are those of the median machine, or 0 if none was measured.
	costs compare.RequestCosts
	start time.Time
	steps []stepReport
}

// stepReport merges one step of all generators.
type stepReport struct {
	text  string
	index int
	// all holds every generator's requests, and selected those of the generators within --max-steal.
	all, selected tally
	// active lasts until the last answer of a step with a request count, and otherwise for the step's duration.
	active window
	// isCounted marks a step that ended at its request count, and then covering is active, rounded up to a sample.
	isCounted bool
	covering  window
	// isCutShort marks a step whose duration ended before its request count.
	isCutShort bool
	// goodCount counts the right answers that arrived in active.
	goodCount   int64
	finishTimes []float64 // sorted, in seconds
}

func (r *report) loadResults() error {
	loads, loadErr := readResults[loadResult](r.resultDirectory, r.runName+".", loadSuffix)
	samples, sampleErr := readResults[machineSample](r.resultDirectory, "", samplesSuffix)
	costFiles, costErr := readResults[compare.RequestCosts](r.resultDirectory, "", costsSuffix)
	if err := errors.Join(loadErr, sampleErr, costErr); err != nil {
		return err
	}
	if r.loads = slices.Concat(loads...); len(r.loads) == 0 {
		return fmt.Errorf("--results %s has no file %s.*%s", r.resultDirectory, r.runName, loadSuffix)
	}
	first, isLoaded := r.loads[0], map[machine]bool{}
	for _, load := range r.loads {
		if load.StartUnix != first.StartUnix || !slices.Equal(load.StepTexts, first.StepTexts) || len(load.Steps) != len(first.StepTexts) || isLoaded[load.Machine] {
			return fmt.Errorf("run %q has a second result of %s, or one with other steps or another start", r.runName, load.Machine.Host)
		}
		isLoaded[load.Machine] = true
	}
	for _, file := range samples {
		r.timelines[file[0].Host] = append(r.timelines[file[0].Host], file)
	}
	if costs := slices.Concat(costFiles...); len(costs) > 0 {
		getUploadSeconds := func(c compare.RequestCosts) float64 { return c.Upload.GetSeconds(1, bench.MeanImageSize) }
		slices.SortFunc(costs, func(x, y compare.RequestCosts) int { return cmp.Compare(getUploadSeconds(x), getUploadSeconds(y)) })
		r.costs = compare.GetQuantile(costs, 0.5)
	}
	steps, err := parseSteps(first.StepTexts, len(r.layout.listMachines(generatorRole, 0, 1)))
	r.start = time.Unix(first.StartUnix, 0)
	for index, step := range steps {
		r.steps = append(r.steps, r.mergeStep(index, step, getOffsets(steps)[index]))
	}
	return err
}

// selectLoads returns the generators within --max-steal in w, or all if there is none.
func (r *report) selectLoads(loads []loadResult, w window) []loadResult {
	selected := slices.DeleteFunc(slices.Clone(loads), func(load loadResult) bool {
		return r.timelines.getUsage(w, load.Machine).getShare("steal") > r.maxSteal
	})
	if len(selected) == 0 {
		return loads
	}
	return selected
}

func (r *report) mergeStep(index int, step bench.Step, offset time.Duration) stepReport {
	s := stepReport{text: r.loads[0].StepTexts[index], index: index, all: tally{}, selected: tally{}}
	for _, load := range r.loads {
		s.all.addTally(load.Steps[index].Classes)
		s.finishTimes = append(s.finishTimes, load.Steps[index].FinishSeconds)
		first, end := int(offset/time.Second), int((offset+step.Duration)/time.Second)
		for _, second := range load.Seconds[min(first, len(load.Seconds)):min(end, len(load.Seconds))] {
			s.goodCount += second.GoodCount
		}
	}
	slices.Sort(s.finishTimes)
	lastFinish := slices.Max(s.finishTimes)
	s.isCounted = step.RequestCount > 0 && lastFinish < step.Duration.Seconds()
	s.isCutShort = step.RequestCount > 0 && !s.isCounted
	s.active = newWindow(r.start.Add(offset), step.Duration.Seconds())
	if s.covering = s.active; s.isCounted {
		s.active, s.covering = newWindow(s.active.start, lastFinish), newWindow(s.active.start, math.Ceil(lastFinish))
	}
	for _, load := range r.selectLoads(r.loads, s.active) {
		s.selected.addTally(load.Steps[index].Classes)
	}
	return s
}

// getLimit returns the least CPU time in seconds of a step's mean request.
func (r *report) getLimit(s stepReport) float64 {
	goodCount, _ := s.all.countRequests()
	return divideOrZero(r.costs.Read.GetSeconds(s.all.sumClasses(bench.ImageRead, bench.ClipRead, bench.RangeRead, bench.DeletedRead))+
		r.costs.Upload.GetSeconds(s.all.sumClasses(bench.ImageUpload, bench.ClipUpload)), float64(goodCount))
}

// getCoreUsage returns the usage of the node machines, with each core counted once.
func (r *report) getCoreUsage(w window) usage {
	machines := r.layout.listMachines(nodeRole, 0, 1)
	total := r.timelines.getUsage(w, machines...)
	if r.layout.IsLocal {
		for _, state := range coreStates {
			total.counters[state] /= float64(len(machines))
		}
	}
	return total
}
