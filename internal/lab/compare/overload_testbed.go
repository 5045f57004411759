package compare

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/lab/devcluster"
)

const (
	// overloadNodesPerSite is the number of gateways that haproxy.cfg lists.
	overloadNodesPerSite = 3
	attemptTimeout       = 5 * time.Second
	overloadRetryCount   = 1000
	capacityClientCount  = 128
	// maxInFlightPerLoad keeps the base load and a burst within a limit of 20,000 descriptors.
	maxInFlightPerLoad = 6000
)

// overloadTestbed is a cluster with cores for each site, and its ordinary traffic.
type overloadTestbed struct {
	options    *overloadOptions
	deployment *deployment
	seed       uint64
	// baseLoadFraction of the capacity is the rate of the ordinary traffic.
	baseLoadFraction float64
	supervisor       *devcluster.Cluster
	cluster          *clusterfile.Cluster
	// entrySites has the URLs that clients use.
	entrySites []clusterfile.Site
	ordinary   *bench.Generator
	generators []*bench.Generator
	// capacity is the result of a closed loop of the ordinary traffic.
	capacity bench.Summary
}

func (t *overloadTestbed) start(ctx context.Context, p overloadProfile, system string) (err error) {
	o := t.options
	binary, arguments := o.haystorePath, o.haystoreArguments
	if system == baselineName {
		binary, arguments = o.baselinePath, nil
	}
	clusterOptions := devcluster.Options{
		Directory: t.deployment.getClusterDirectory(), Executable: binary, NodesPerSite: overloadNodesPerSite,
		BasePort: o.basePort, RoundTrip: o.linkRoundTrip, VolumeSize: unfilledVolumeSize,
		GetEnvironment: func(string) []string { return []string{fmt.Sprint("GOMAXPROCS=", o.coresPerSite)} },
	}
	for _, argument := range arguments {
		clusterOptions.Assignments = append(clusterOptions.Assignments, strings.TrimPrefix(argument, "--set="))
	}
	if t.supervisor, err = devcluster.Start(ctx, clusterOptions); err != nil {
		return err
	}
	if err := t.pinProcesses(); err != nil {
		return err
	}
	if t.entrySites = t.cluster.Sites; p.usesHTTPS {
		if t.entrySites, err = t.enableHTTPS(ctx); err != nil {
			return err
		}
	} else if p.usesHAProxy {
		if t.entrySites, err = t.startHAProxies(ctx); err != nil {
			return err
		}
	}
	if t.ordinary, err = t.newGenerator(ctx, t.newTarget(), func(config *bench.Config) {
		if !p.usesHAProxy {
			config.HealthInterval = time.Second
		}
	}); err != nil {
		return err
	}
	t.ordinary.SetClients(capacityClientCount, attemptTimeout)
	if t.capacity, err = measureLoad(ctx, t.ordinary, 0, 5*time.Second, 10*time.Second); err != nil {
		return err
	} else if t.capacity.Goodput == 0 {
		return errors.New("no request of the closed loop succeeded")
	}
	_, err = t.measureBaseLoad(ctx, 0, 3*time.Second)
	return err
}

func (t *overloadTestbed) pinProcesses() error {
	o := t.options
	t.cluster = t.supervisor.GetDescription()
	errs := []error{pinProcess(t.cluster.Link.PID, o.cores.generator)}
	for index, site := range t.cluster.Sites {
		for _, process := range slices.Concat(site.Nodes, site.Directory) {
			errs = append(errs, pinProcess(process.PID, o.cores.server[index*o.coresPerSite:][:o.coresPerSite]))
		}
	}
	return errors.Join(errs...)
}

func (t *overloadTestbed) stop() {
	for _, generator := range t.generators {
		generator.Close()
	}
	if t.supervisor != nil {
		t.supervisor.Kill()
	}
	t.deployment.stop()
}

// restartProcesses kills all processes, and starts them on their site's cores.
func (t *overloadTestbed) restartProcesses(processes []clusterfile.Process) (err error) {
	var stops sync.WaitGroup
	for _, process := range processes {
		stops.Go(func() { t.supervisor.StopProcess(process.Name, syscall.SIGKILL) })
	}
	stops.Wait()
	for _, process := range processes {
		err = errors.Join(err, t.supervisor.StartProcess(process.Name))
	}
	return cmp.Or(err, t.pinProcesses())
}

func (t *overloadTestbed) newTarget() *bench.HaystoreTarget {
	return bench.NewHaystoreTarget(t.entrySites, t.cluster.Token)
}

// newGenerator applies change to the mix of clients that send to any gateway, and retry at once.
func (t *overloadTestbed) newGenerator(ctx context.Context, target bench.Target, change func(*bench.Config)) (*bench.Generator, error) {
	config := bench.DefaultConfig()
	config.Seed, config.Route, config.Duration = t.seed, bench.RouteAny, t.options.duration
	config.RetryCount, config.MaxInFlight = overloadRetryCount, maxInFlightPerLoad
	config.Timeout = time.Minute // of the preload
	change(&config)
	generator, err := bench.NewGenerator(ctx, config, target, nil)
	if err == nil {
		t.generators = append(t.generators, generator)
	}
	return generator, err
}

func (t *overloadTestbed) getBaseRate() float64 { return t.baseLoadFraction * t.capacity.Goodput }

func (t *overloadTestbed) measureBaseLoad(ctx context.Context, warmup, duration time.Duration) (bench.Summary, error) {
	return measureLoad(ctx, t.ordinary, t.getBaseRate(), warmup, duration)
}

func runVerifiedLoad(ctx context.Context, generator *bench.Generator, rate float64, warmup, duration time.Duration) (*bench.Result, error) {
	generator.SetWindow(warmup, duration)
	result, err := generator.Run(ctx, rate)
	if err != nil {
		return nil, err
	}
	return result, result.CheckAnswers()
}

func measureLoad(ctx context.Context, generator *bench.Generator, rate float64, warmup, duration time.Duration) (bench.Summary, error) {
	result, err := runVerifiedLoad(ctx, generator, rate, warmup, duration)
	if err != nil {
		return bench.Summary{}, err
	}
	return result.ComputeSummary(), nil
}

// reportLoad prints the details of a load, which is nil after a failure.
func (t *overloadTestbed) reportLoad(name string, result *bench.Result) {
	if !t.options.isVerbose || result == nil {
		return
	}
	var report strings.Builder
	result.WriteReport(&report)
	var goodCounts []int64
	for _, second := range result.Seconds {
		goodCounts = append(goodCounts, second.GoodCount)
	}
	fmt.Fprintf(t.options.progress, "\n%s at %s: %sby second      %v\n", name, result.StartTime.Format(time.TimeOnly), report.String(), goodCounts)
}
