package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cli"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const defaultSearchRate = 1000

type benchOptions struct {
	connection    cli.ConnectionFlags
	config        bench.Config
	uploadKind    bench.UploadKind
	rate          float64
	isSearch      bool
	linkRoundTrip time.Duration
	isSingleSite  bool
	excludedNodes []string
	startUnixTime int64
	isReadBack    bool
	skipsCPU      bool
	outputPath    string
}

func newBenchCommand() *cobra.Command {
	options := benchOptions{config: bench.DefaultConfig()}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Send load and verify every answer",
		Long: "Send load and verify every answer. No request is retried, and an error counts as a miss in every percentile.\n" +
			"The exit code is nonzero after a wrong answer. The uploaded objects stay in the cluster.",
		Example: `  haystore bench --cluster DIR --rate 2000 --duration 60s
  haystore bench --cluster DIR --mode read --size 150KB
  haystore bench --cluster DIR --search --rtt 20ms`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.runBenchmark(command) },
	}
	options.connection.RegisterFlags(command)
	options.registerFlags(command)
	command.AddCommand(&cobra.Command{
		Use:   "merge FILE...",
		Short: "Add up the --output files of generators that ran at the same time",
		Args:  cobra.MinimumNArgs(1),
		RunE:  options.mergeResults,
	})
	return command
}

func (o *benchOptions) registerFlags(command *cobra.Command) {
	flags, config := command.Flags(), &o.config
	flags.SortFlags = false
	flags.StringVar((*string)(&config.Mode), "mode", string(config.Mode), "mix, read, range, head or upload")
	flags.StringVar((*string)(&config.Keys), "keys", string(config.Keys), "objects to read: skewed, uniform or viral")
	flags.StringVar((*string)(&config.Route), "route", string(config.Route), "where reads go: direct, any or non-holder")
	flags.Var(&o.uploadKind, "uploads", bench.UploadKindUsage)
	flags.Var(&config.ObjectSize, "size", "size of every object; 0 draws log-normal images and clips")
	flags.Float64Var(&config.ClipFraction, "clip-fraction", config.ClipFraction, "share of clips")
	flags.Float64Var(&config.ReadsPerUpload, "reads-per-upload", config.ReadsPerUpload, "reads per upload in the mix")
	flags.Float64Var(&config.DeletesPerUpload, "deletes-per-upload", config.DeletesPerUpload, "deletes per upload in the mix")
	flags.Float64Var(&config.RangeFraction, "range-fraction", config.RangeFraction, "share of clip reads in the mix that are ranges")
	flags.Float64Var(&config.MeanBurstLength, "burst", config.MeanBurstLength, "mean number of uploads that arrive together in an open loop")
	flags.IntVar(&config.PreloadCount, "preload", config.PreloadCount, "objects to upload first")
	flags.Uint64Var(&config.Seed, "seed", 0, "seed of sizes, arrivals and operations (default: random)")

	flags.Float64Var(&o.rate, "rate", 0, "requests per second of an open loop; 0 runs a closed loop")
	flags.IntVar(&config.Concurrency, "concurrency", config.Concurrency, "clients in a closed loop and in the preload")
	flags.IntVar(&config.MaxInFlight, "max-in-flight", config.MaxInFlight, "requests in flight in an open loop; more count as errors")
	flags.DurationVar(&config.Warmup, "warmup", config.Warmup, "unmeasured load before each run")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "measured time of each run")
	flags.DurationVar(&config.Timeout, "timeout", config.Timeout, "timeout of a request")
	flags.BoolVar(&o.isSearch, "search", false, "from --rate, find the highest rate with image read p99 <= 25ms and image upload p99 <= --rtt + 50ms")
	flags.DurationVar(&o.linkRoundTrip, "rtt", 20*time.Millisecond, "the link's round trip, for --search")

	flags.BoolVar(&o.isSingleSite, "single-site", false, "send requests to the nearest site only")
	flags.StringSliceVar(&o.excludedNodes, "exclude", nil, "`names` of nodes (HOST:PORT with --url) that get no requests")
	flags.DurationVar(&config.HealthInterval, "health-interval", 0, "avoid gateways that fail a health check with this period and timeout")
	flags.Int64Var(&o.startUnixTime, "start-at", 0, "Unix `time` at which the warmup begins, to align several generators")
	flags.BoolVar(&o.isReadBack, "read-back", false, "read and verify every object after the run")
	flags.BoolVar(&o.skipsCPU, "no-server-cpu", false, "do not measure the servers' CPU time")
	command.PersistentFlags().StringVarP(&o.outputPath, "output", "o", "", "write the result as JSON to `FILE`")
}

func (o *benchOptions) runBenchmark(command *cobra.Command) error {
	ctx := command.Context()
	cluster, err := o.connection.LoadCluster()
	if err != nil {
		return err
	}
	if !command.Flags().Changed("seed") {
		o.config.Seed = uint64(time.Now().UnixNano()) % 1e9
	}
	generator, err := o.createGenerator(ctx, cluster)
	if err != nil {
		return err
	}
	defer generator.Close()
	if o.startUnixTime != 0 {
		start := time.Unix(o.startUnixTime, 0)
		if delay := time.Since(start); delay > 0 {
			return fmt.Errorf("the preload ended %v after --start-at", delay.Round(time.Millisecond))
		}
		wakeup.Sleep(ctx, time.Until(start))
	}

	var result *bench.Result
	if o.isSearch {
		result, err = bench.SearchRate(cmp.Or(o.rate, defaultSearchRate), o.linkRoundTrip, command.ErrOrStderr(),
			func(rate float64) (*bench.Result, error) { return generator.Run(ctx, rate) })
	} else {
		result, err = generator.Run(ctx, o.rate)
	}
	if err != nil {
		return err
	}
	if err := o.reportResult(command, result); err != nil || !o.isReadBack {
		return err
	}
	objectCount, err := generator.ReadBack(ctx)
	if err != nil {
		return fmt.Errorf("read back: %w", err)
	}
	fmt.Fprintf(command.OutOrStdout(), "read back      %d objects\n", objectCount)
	return nil
}

func (o *benchOptions) createGenerator(ctx context.Context, cluster *clusterfile.Cluster) (*bench.Generator, error) {
	for _, name := range o.excludedNodes {
		process := cluster.FindProcess(name)
		if process == nil {
			return nil, fmt.Errorf("--exclude %q names no node; the first is %q", name, cluster.Sites[0].Nodes[0].Name)
		}
		o.config.ExcludedURLs = append(o.config.ExcludedURLs, process.URL)
	}
	sites := cluster.Sites
	if o.isSingleSite {
		sites = sites[:1]
	}
	var meters []bench.CPUMeter
	if !o.skipsCPU {
		meters = bench.NewClusterMeters(cluster)
	}
	target := bench.NewHaystoreTarget(sites, cluster.Token)
	target.UploadKind = o.uploadKind
	return bench.NewGenerator(ctx, o.config, target, meters)
}

func (o *benchOptions) mergeResults(command *cobra.Command, paths []string) (err error) {
	results := make([]*bench.Result, len(paths))
	for index, path := range paths {
		if results[index], err = bench.LoadResult(path); err != nil {
			return err
		}
	}
	merged, err := bench.MergeResults(results)
	if err != nil {
		return err
	}
	return o.reportResult(command, merged)
}

// reportResult prints and saves result, and returns an error if it has a wrong answer.
func (o *benchOptions) reportResult(command *cobra.Command, result *bench.Result) (err error) {
	result.WriteReport(command.OutOrStdout())
	if o.outputPath != "" {
		err = result.Save(o.outputPath)
	}
	return errors.Join(result.CheckAnswers(), err)
}
