package compare

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/lab/bench"
)

const maxReadObjectCount = 10_000

// scenario is a workload. The mix runs open-loop, and the others closed-loop with 64 connections.
type scenario struct {
	name       string
	mode       bench.Mode
	objectSize units.Bytes
	route      bench.Route
	isSearch   bool
}

var scenarios = []scenario{
	{name: "cached-mix", mode: bench.ModeMix, route: bench.RouteDirect, isSearch: true},
	{name: "equal-rate", mode: bench.ModeMix, route: bench.RouteDirect},
	{name: "read-4KB", mode: bench.ModeRead, route: bench.RouteDirect, objectSize: 4_000},
	{name: "read-150KB", mode: bench.ModeRead, route: bench.RouteDirect, objectSize: 150_000},
	{name: "read-4MB", mode: bench.ModeRead, route: bench.RouteDirect, objectSize: 4_000_000},
	{name: "non-holder-150KB", mode: bench.ModeRead, route: bench.RouteNonHolder, objectSize: 150_000},
	{name: "upload-150KB", mode: bench.ModeUpload, route: bench.RouteDirect, objectSize: 150_000},
}

func getScenarioNames() (names []string) {
	for _, scenario := range scenarios {
		names = append(names, scenario.name)
	}
	return names
}

func selectScenarios(names []string) (selected []scenario, err error) {
	for _, name := range names {
		index := slices.Index(getScenarioNames(), name)
		if index < 0 {
			return nil, fmt.Errorf("--scenarios has %q, expected one of %q", name, getScenarioNames())
		}
		selected = append(selected, scenarios[index])
	}
	return selected, nil
}

func (o *options) buildConfig(scenario scenario, seed uint64) bench.Config {
	config := bench.DefaultConfig()
	config.Mode, config.Route, config.ObjectSize = scenario.mode, scenario.route, scenario.objectSize
	config.Seed, config.Warmup, config.Duration = seed, o.warmup, o.duration
	config.PreloadCount = o.preloadCount
	if scenario.mode == bench.ModeRead {
		config.PreloadCount = int(min(max(o.readSetSize/scenario.objectSize, 1), maxReadObjectCount))
	}
	if scenario.route == bench.RouteNonHolder {
		config.Keys = bench.KeysUniform // skew would measure the gateway's cache and not the hop
	}
	if scenario.mode == bench.ModeUpload {
		config.Concurrency = 256 // at 64, a 20 ms link would cap the rate at 3,200/s
	}
	return config
}

// starter starts a system's processes in a deployment, and returns once it takes uploads.
type starter func(context.Context, *deployment) (bench.Target, error)

func (o *options) newStoreSystem(name string, start starter) system {
	return system{name, func(ctx context.Context, scenario scenario, seed uint64) ([]figure, error) {
		return o.measureStore(ctx, scenario, seed, start)
	}}
}

func (o *options) measureStore(ctx context.Context, scenario scenario, seed uint64, start starter) ([]figure, error) {
	if scenario.mode == bench.ModeMix {
		o.stopCluster()
		defer o.stopCluster()
	}
	generator, err := o.prepareGenerator(ctx, scenario, seed, start)
	if err != nil {
		return nil, err
	}
	defer generator.Close()
	runAtRate := func(rate float64) (*bench.Result, error) { return o.runGenerator(ctx, generator, rate) }
	if scenario.isSearch {
		result, err := bench.SearchRate(o.rate, o.linkRoundTrip, o.progress, runAtRate)
		goodput := figure{name: "requests/s per server", isHigherBetter: true}
		if err == nil {
			goodput.value = result.ComputeSummary().Goodput / float64(2*o.nodesPerSite)
		} else if !errors.Is(err, bench.ErrNoRate) {
			return nil, err
		}
		return []figure{goodput}, nil
	}
	rate := 0.0
	if scenario.mode == bench.ModeMix {
		rate = o.rate
	}
	result, err := runAtRate(rate)
	if err != nil {
		return nil, err
	}
	summary := result.ComputeSummary()
	misses := figure{name: "misses", value: float64(summary.MissCount)}
	if scenario.mode == bench.ModeMix {
		return []figure{
			{"requests per CPU second", summary.RequestsPerCPUSecond, true},
			{"image read p99 ms", float64(summary.Classes[bench.ImageRead].P99), false},
			{"image upload p99 ms", float64(summary.Classes[bench.ImageUpload].P99), false},
			misses,
		}, nil
	}
	return []figure{
		{"server µs/request", summary.ServerMicrosecondsPerRequest, false},
		{throughputName, summary.Goodput, true},
		{"generator µs/request", summary.GeneratorMicrosecondsPerRequest, false},
		misses,
	}, nil
}

// prepareGenerator starts a cluster unless one is running, and preloads it. The closed-loop scenarios share one
// cluster, as do the steps of a search, because SeaweedFS takes 15 s to start.
func (o *options) prepareGenerator(ctx context.Context, scenario scenario, seed uint64, start starter) (_ *bench.Generator, err error) {
	if o.cluster == nil {
		if o.cluster, err = o.newDeployment(); err != nil {
			return nil, err
		}
		if o.target, err = start(ctx, o.cluster); err != nil {
			return nil, o.cluster.appendLog(err)
		}
	}
	generator, err := bench.NewGenerator(ctx, o.buildConfig(scenario, seed), o.target, o.cluster.meters)
	if err != nil {
		return nil, o.cluster.appendLog(err)
	}
	return generator, nil
}

func (o *options) stopCluster() {
	if o.cluster != nil {
		o.cluster.stop()
		o.cluster = nil
	}
}

func (o *options) runGenerator(ctx context.Context, generator *bench.Generator, rate float64) (*bench.Result, error) {
	result, err := generator.Run(ctx, rate)
	if err != nil {
		return nil, err
	}
	for _, example := range result.Errors {
		fmt.Fprintln(o.progress, "example of a miss:", example)
	}
	if ended := result.CPU.UnmeasuredProcesses; len(ended) > 0 {
		return nil, o.cluster.appendLog(fmt.Errorf("processes %q ended during the run", ended))
	}
	return result, result.CheckAnswers()
}
