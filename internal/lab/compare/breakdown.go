package compare

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// maxPhaseDuration ends a phase that has not reached its request count.
	maxPhaseDuration = time.Minute
	tinyObjectSize   = 1000
)

// mixModes are the workloads that share the objects of the mix.
var mixModes = map[string]bench.Mode{"uploads": bench.ModeUpload, "reads": bench.ModeRead, "mix": bench.ModeMix}

var workloadNames = []string{"uploads", "reads", "mix", "mix-any", "hot-clip", "tiny", "tiny-keys", "tiny-random-keys", "tiny-signed", "tiny-plain"}

var tinyUploadKinds = map[string]bench.UploadKind{
	"tiny": bench.UploadsToken, "tiny-keys": bench.UploadsLocalKey, "tiny-random-keys": bench.UploadsKeyed, "tiny-signed": bench.UploadsSigned, "tiny-plain": bench.UploadsPlain,
}

// phase is a fixed number of requests, sent by clientCount clients in a closed loop or at rate in an open one.
type phase struct {
	text, workload            string
	requestCount, clientCount int
	rate                      float64
}

func parsePhase(text string) (phase, error) {
	p := phase{text: text}
	var load int
	_, err := fmt.Sscanf(strings.ReplaceAll(strings.TrimSuffix(text, "/s"), ":", " "), "%s %d %d", &p.workload, &p.requestCount, &load)
	if err != nil || load < 1 || p.requestCount < 1 {
		return p, fmt.Errorf("phase is %q, expected WORKLOAD:REQUESTS:CLIENTS or WORKLOAD:REQUESTS:RATE/s with positive numbers", text)
	}
	if strings.HasSuffix(text, "/s") {
		p.rate = float64(load)
	} else {
		p.clientCount = min(load, p.requestCount)
	}
	return p, validation.CheckChoice("workload", p.workload, workloadNames...)
}

// breakdown measures where the time of each phase goes on one local cluster.
type breakdown struct {
	*options
	nodeCount  int
	isProfiled bool

	output      io.Writer
	description *clusterfile.Cluster
	nodes       []clusterfile.Process
	// roles maps the PID of each process to "nodes", "directories", "link" or "generator".
	roles map[int]string
}

func newBreakdownCommand(shared *options) *cobra.Command {
	b := breakdown{options: shared}
	command := &cobra.Command{
		Use:   "breakdown PHASE...",
		Short: "Show where the time of a fixed number of requests goes",
		Long: `Start a local cluster, run the phases in order, and show where the time of each goes.

A phase is WORKLOAD:REQUESTS:CLIENTS for a closed loop, or WORKLOAD:REQUESTS:RATE/s for an open one. It ends after a minute at the latest.
The workloads are ` + strings.Join(workloadNames, ", ") + `. The cluster uses 4 ports per --nodes-per-site, plus 24.`,
		Example: "  haystore-lab compare breakdown --dir /dev/shm uploads:1000:64 mix:20000:128 mix:10000:2000/s",
		Args:    cobra.MinimumNArgs(1),
		RunE:    b.runPhases,
	}
	flags := command.Flags()
	flags.IntVar(&b.nodeCount, "nodes-per-site", 8, "haystore nodes per site")
	flags.IntVar(&b.serverCoreCount, "server-cores", 0, "cores for the servers (default: half, at most 8)")
	flags.BoolVar(&b.isProfiled, "profile", false, "sample the nodes' stacks and run queue waits, which costs some CPU time (needs perf and root)")
	return command
}

func (b *breakdown) runPhases(command *cobra.Command, arguments []string) (err error) {
	ctx := command.Context()
	b.output = command.OutOrStdout()
	phases := make([]phase, len(arguments))
	for index, argument := range arguments {
		if phases[index], err = parsePhase(argument); err != nil {
			return err
		}
	}
	if err := validation.CheckRange("nodes-per-site", b.nodeCount, 3, 500); err != nil {
		return err
	}
	if b.directory, err = os.MkdirTemp(b.directory, "haystore-compare-"); err != nil {
		return err
	}
	defer os.RemoveAll(b.directory)
	if b.haystorePath == "" {
		if b.haystorePath, err = buildHaystore(ctx, b.directory); err != nil {
			return err
		}
	}
	if b.cores, err = pinGenerator(0, b.serverCoreCount, 0); err != nil {
		return err
	}
	if b.cluster, err = b.newDeployment(); err != nil {
		return err
	}
	defer b.stopCluster()
	if err := b.startCluster(ctx); err != nil {
		return b.cluster.appendLog(err)
	}
	generators := map[string]*bench.Generator{}
	for _, p := range phases {
		name := p.workload
		mode, isMix := mixModes[name]
		if isMix {
			name = "mix"
		}
		if generators[name] == nil {
			if generators[name], err = b.createGenerator(ctx, name); err != nil {
				return err
			}
			defer generators[name].Close()
		}
		if isMix {
			generators[name].SetMode(mode)
		}
		if err := b.measurePhase(ctx, generators[name], p); err != nil {
			return fmt.Errorf("phase %s: %w", p.text, err)
		}
	}
	return nil
}

// startCluster reports when each node first answered /readyz/uploads, and moves the link to the generator's cores.
func (b *breakdown) startCluster(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	start, readyTimes := time.Now(), make([]time.Duration, 2*b.nodeCount)
	var pollers sync.WaitGroup
	for index := range readyTimes {
		pollers.Go(func() {
			for checkReadiness(fmt.Sprint("http://127.0.0.1:", b.basePort+index)) != nil && ctx.Err() == nil {
				wakeup.Sleep(ctx, time.Duration(20+b.nodeCount)*time.Millisecond) // under 2,000 polls a second
			}
			readyTimes[index] = time.Since(start)
		})
	}
	arguments := append([]string{"--volume-size=4GiB"}, b.haystoreArguments...)
	if b.description, err = b.startDevCluster(ctx, b.cluster, b.haystorePath, b.nodeCount, arguments); err != nil {
		return err
	}
	elapsed := time.Since(start)
	pollers.Wait()
	b.roles = map[int]string{os.Getpid(): "generator"}
	for _, site := range b.description.Sites {
		b.nodes = append(b.nodes, site.Nodes...)
		for _, node := range site.Nodes {
			b.roles[node.PID] = "nodes"
		}
		for _, member := range site.Directory {
			b.roles[member.PID] = "directories"
		}
	}
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		if status, _ := process.Stat(); slices.Contains([]int{status.PID, status.PPID}, b.description.Link.PID) {
			b.roles[process.PID] = "link"
			err = errors.Join(err, pinProcess(process.PID, b.cores.generator))
		}
	}
	fmt.Fprintf(b.output, "## start\nboth sites took uploads after %.2f s\n", elapsed.Seconds())
	b.writeFinishTimes(readyTimes)
	usage, usageErr := b.readUsage()
	b.writeRoles(usage, time.Since(start), 0)
	return errors.Join(err, usageErr, ctx.Err())
}

func (b *breakdown) createGenerator(ctx context.Context, workload string) (*bench.Generator, error) {
	config, target := bench.DefaultConfig(), bench.NewHaystoreTarget(b.description.Sites, b.description.Token)
	config.Warmup, config.Duration, config.PreloadCount, config.Seed = 0, maxPhaseDuration, 1, uint64(time.Now().UnixNano())
	switch workload {
	case "mix-any":
		config.Route, config.PreloadCount = bench.RouteAny, 1000
	case "hot-clip":
		config.Mode, config.Keys, config.Route, config.ObjectSize = bench.ModeRead, bench.KeysViral, bench.RouteAny, bench.MeanClipSize
	}
	if kind, isTiny := tinyUploadKinds[workload]; isTiny {
		target.UploadKind, config.Mode, config.ObjectSize = kind, bench.ModeUpload, tinyObjectSize
	}
	return bench.NewGenerator(ctx, config, target, nil)
}

func (b *breakdown) measurePhase(ctx context.Context, generator *bench.Generator, p phase) error {
	metricsBefore, metricsErr := b.readMetrics(ctx)
	stopProfile, err := b.startProfile(ctx)
	if err != nil {
		return err
	}
	usageBefore, usageErr := b.readUsage()
	stopTimeline := b.startTimeline()
	start := time.Now()
	samples, runErr := sendRequests(ctx, generator, p)
	elapsed := time.Since(start)
	threads := stopTimeline()
	usage, usageAfterErr := b.readUsage()
	profile, profileErr := stopProfile()
	metrics, metricsAfterErr := b.readMetrics(ctx)
	if err := errors.Join(runErr, metricsErr, usageErr, usageAfterErr, profileErr, metricsAfterErr); err != nil {
		return err
	}
	usage.subtract(usageBefore)
	fmt.Fprintf(b.output, "\n## %s\n", p.text)
	goodCount := b.writeRequests(samples, elapsed, threads)
	b.writeNodes(samples, start, usage)
	b.writeRoles(usage, elapsed, goodCount)
	writeShares(b.output, "nodes' CPU time", profile)
	b.writeMetrics(metricsBefore, metrics)
	return nil
}

// sendRequests returns an error only for a wrong answer or an interruption.
func sendRequests(ctx context.Context, generator *bench.Generator, p phase) ([]bench.Sample, error) {
	runContext, cancel := context.WithCancel(ctx)
	defer cancel()
	samples := make([]bench.Sample, 0, p.requestCount+bench.DefaultConfig().MaxInFlight)
	generator.SetClients(p.clientCount, bench.DefaultConfig().Timeout)
	generator.SetObserver(func(sample bench.Sample) {
		// Each other client of a closed loop has one more request in flight.
		if samples = append(samples, sample); len(samples)+p.clientCount > p.requestCount {
			cancel()
		}
	})
	result, err := generator.Run(runContext, p.rate)
	if err == nil {
		err = result.CheckAnswers()
	} else if errors.Is(err, context.Canceled) && !errors.Is(err, bench.ErrWrongAnswer) {
		err = ctx.Err()
	}
	return samples, err
}
