package compare

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// stepPause lets the requests of one rate end before those of the next begin.
const stepPause = 3 * time.Second

// loadOptions describe one client machine's part in a comparison on separate machines.
type loadOptions struct {
	config           bench.Config
	siteURLs         [2][]string
	token, masterURL string
	rates            []float64
	startUnixTime    int64
	outputPrefix     string
}

func newLoadCommand() *cobra.Command {
	o := loadOptions{config: bench.DefaultConfig()}
	command := &cobra.Command{
		Use:   "load",
		Short: "Send the same mix to a running haystore or SeaweedFS cluster",
		Args:  cobra.NoArgs,
		RunE:  o.sendLoad,
	}
	flags := command.Flags()
	flags.StringSliceVar(&o.siteURLs[0], "site-a", nil, "`URLs` of site a's gateways or volume servers")
	flags.StringSliceVar(&o.siteURLs[1], "site-b", nil, "`URLs` of site b's")
	flags.StringVar(&o.token, "token", "", "haystore's bearer token")
	flags.StringVar(&o.masterURL, "master", "", "`URL` of the SeaweedFS master; without it the cluster is haystore")
	flags.Float64SliceVar(&o.rates, "rates", []float64{500}, "requests per second of each step")
	flags.StringVar((*string)(&o.config.Route), "route", string(o.config.Route), "where reads go: direct, any or non-holder")
	flags.Float64Var(&o.config.MeanBurstLength, "burst", 3, "mean number of uploads that arrive together")
	flags.IntVar(&o.config.PreloadCount, "preload", 200, "objects to upload first")
	flags.IntVar(&o.config.Concurrency, "concurrency", 16, "clients in the preload")
	flags.Uint64Var(&o.config.Seed, "seed", 1, "seed of sizes, arrivals and operations")
	flags.DurationVar(&o.config.Duration, "duration", 20*time.Second, "measured time of each step")
	flags.DurationVar(&o.config.Warmup, "warmup", o.config.Warmup, "unmeasured time before each step")
	flags.Int64Var(&o.startUnixTime, "start-at", 0, "Unix `time` of the first step, the same on all client machines")
	flags.StringVar(&o.outputPrefix, "output", "load", "each step's result goes to `PREFIX`-RATE.json, for \"haystore bench merge\"")
	_ = command.MarkFlagRequired("start-at") // the flag exists
	return command
}

func (o *loadOptions) newTarget() bench.Target {
	if o.masterURL != "" {
		return &seaweedTarget{masterURL: o.masterURL, volumeURLs: append(o.siteURLs[0], o.siteURLs[1]...), assignments: make(chan assignment, 64)}
	}
	var sites []clusterfile.Site
	for _, urls := range o.siteURLs {
		var site clusterfile.Site
		for _, url := range urls {
			site.Nodes = append(site.Nodes, clusterfile.Process{URL: url})
		}
		if len(urls) > 0 {
			sites = append(sites, site)
		}
	}
	return bench.NewHaystoreTarget(sites, o.token)
}

func (o *loadOptions) sendLoad(command *cobra.Command, _ []string) error {
	ctx := command.Context()
	generator, err := bench.NewGenerator(ctx, o.config, o.newTarget(), nil)
	if err != nil {
		return err
	}
	defer generator.Close()
	start := time.Unix(o.startUnixTime, 0)
	if delay := time.Since(start); delay > 0 {
		return fmt.Errorf("the preload ended %v after --start-at", delay.Round(time.Millisecond))
	}
	for _, rate := range o.rates {
		wakeup.Sleep(ctx, time.Until(start))
		start = start.Add(o.config.Warmup + o.config.Duration + stepPause)
		result, err := generator.Run(ctx, rate)
		if err != nil {
			return err
		}
		result.WriteReport(command.OutOrStdout())
		if err := errors.Join(result.Save(fmt.Sprintf("%s-%.0f.json", o.outputPrefix, rate)), result.CheckAnswers()); err != nil {
			return err
		}
	}
	return nil
}
