package compare

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	searchStepWarmup   = 5 * time.Second
	searchStepDuration = 20 * time.Second
	// A rate that fails its confirmation is lowered by confirmationBackoff, at most maxConfirmationCount times in all.
	confirmationBackoff  = 0.88
	maxConfirmationCount = 4
	minRate              = 0.1
	rateName             = "requests/s per disk"
)

type productionOptions struct {
	*options
	systemNames, profileNames     []string
	rates                         []float64
	limitFactor                   float64
	isSearch, isPeakOnly          bool
	agingReadsPerUpload, diskFill float64
	warmup, duration              time.Duration
	nodesPerSite, disksPerNode    int
	peerArguments                 []string
	imageDays, attemptCount       int
	maxDispatchLag                time.Duration
	startFile                     string
}

func newProductionCommand(common *options) *cobra.Command {
	o := productionOptions{options: common}
	command := &cobra.Command{
		Use:   "production",
		Short: "Run the peak mix on emulated hard disks; needs root",
		Example: `  haystore-lab compare production --profiles flash-40ms --rate 80 --duration 20s --repeats 1
  haystore-lab compare production --profiles flash-40ms --search --systems haystore,seaweedfs --baseline ./old-haystore`,
		Args: cobra.NoArgs,
		RunE: o.runProfiles,
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&o.systemNames, "systems", []string{"haystore"}, "haystore and "+peerName+", beside --baseline")
	flags.StringSliceVar(&o.profileNames, "profiles", listProfileNames(), "profiles to run, as NAME or NAME@RATE; an aged NAME may end in +popular and +routed")
	flags.Float64SliceVar(&o.rates, "rate", nil, "`rates` in requests per second and hard disk (default: the profile's target)")
	flags.BoolVar(&o.isSearch, "search", false, "from --rate, find the highest rate that meets the profile's targets for --duration")
	flags.Float64Var(&o.limitFactor, "limit-factor", 1, "multiplies the latency limits, for a system that meets them at no rate")
	flags.DurationVar(&o.warmup, "warmup", 15*time.Second, "unmeasured load before each run")
	flags.DurationVar(&o.duration, "duration", time.Minute, "measured time of each run; the length of an aged profile's day, which scales its data")
	flags.BoolVar(&o.isPeakOnly, "peak-only", false, "end an aged profile's day with its peak, which counts as a missed target")
	flags.Float64Var(&o.diskFill, "disk-fill", 1, "share of a full disk's old stripes in an aged profile; less loads faster, and counts as a missed target")
	flags.Float64Var(&o.agingReadsPerUpload, "aging-reads", 0, "reads per upload while an aged profile is loaded, for a system that places data by its reads")
	flags.IntVar(&o.imageDays, "image-days", defaultImageDays, "days of images that an aged profile loads; must exceed those that the system keeps on flash")
	flags.DurationVar(&o.maxDispatchLag, "max-dispatch-lag", 3*time.Millisecond, "reject a step whose dispatch lag p99 is higher; 0 accepts all")
	flags.IntVar(&o.attemptCount, "attempts", 2, "attempts of a step without a fault, until one is not rejected")
	flags.StringVar(&o.startFile, "start-file", "", "after loading, wait until this `file` exists, so that runs side by side do not measure each other's loading")
	flags.IntVar(&o.nodesPerSite, "nodes-per-site", 7, "haystore nodes per site; SeaweedFS gets as many volume servers in all")
	flags.IntVar(&o.disksPerNode, "disks", 0, "hard disks per node (default: the profile's)")
	flags.StringArrayVar(&o.peerArguments, "seaweedfs-arg", nil, "extra `argument` for \"weed volume\"")
	return command
}

func listProfileNames() (names []string) {
	for _, p := range listProfiles() {
		names = append(names, p.name)
	}
	return names
}

func (o *productionOptions) validate() error {
	errs := []error{
		validation.CheckMinimum("--repeats", o.repeatCount, 1), validation.CheckRange("--nodes-per-site", o.nodesPerSite, 7, 32),
		validation.CheckRange("--disks", o.disksPerNode, 0, 16), validation.CheckRange("--aging-reads", o.agingReadsPerUpload, 0, 1000),
		validation.CheckRange("--disk-fill", o.diskFill, 0.1, 1), validation.CheckRange("--image-days", o.imageDays, defaultImageDays, 365),
		validation.CheckMinimum("--max-dispatch-lag", o.maxDispatchLag, 0), validation.CheckMinimum("--attempts", o.attemptCount, 1),
		validation.CheckMinimum("--limit-factor", o.limitFactor, 1), validation.CheckMinimum("--duration", o.duration, time.Second),
	}
	if o.isSearch && o.isPeakOnly {
		errs = append(errs, errors.New("--search needs whole days, and cannot be combined with --peak-only"))
	}
	for _, rate := range o.rates {
		errs = append(errs, validation.CheckMinimum("--rate", rate, minRate))
	}
	for _, name := range o.systemNames {
		errs = append(errs, validation.CheckChoice("--systems", name, "haystore", peerName))
	}
	for _, name := range o.profileNames {
		p, err := findProfile(name)
		if p.isAged() {
			err = validation.CheckMinimum("--duration of "+name, o.duration, minDayDuration)
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func (o *productionOptions) runProfiles(command *cobra.Command, _ []string) (err error) {
	ctx := command.Context()
	if err := o.validate(); err != nil {
		return err
	}
	o.progress = command.ErrOrStderr()
	if o.directory, err = os.MkdirTemp(o.directory, "haystore-compare-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.directory)
	if o.haystorePath == "" && slices.Contains(o.systemNames, "haystore") {
		if o.haystorePath, err = buildHaystore(ctx, o.directory); err != nil {
			return err
		}
	}
	if o.baselinePath != "" {
		o.systemNames = append(o.systemNames, baselineName)
	}
	var results table
	defer results.writeMarkdown(command.OutOrStdout()) // also after a failure
	for _, series := range o.planSeries() {
		for repeat, system := range alternateSystems(o.systemNames, o.repeatCount) {
			if err := o.runSeries(ctx, series, system, uint64(repeat), &results); err != nil {
				return fmt.Errorf("%s on %s: %w", series[0].name, system, cmp.Or(context.Cause(ctx), err))
			}
		}
	}
	return nil
}

// planSeries returns each selected profile at each rate, and groups consecutive ones that can share a testbed.
func (o *productionOptions) planSeries() (plan [][]profile) {
	var previous profile
	for _, name := range o.profileNames {
		p, _ := findProfile(name) // validate has checked it
		rates := o.rates
		if len(rates) == 0 {
			rates = []float64{p.rate}
		}
		p.disksPerNode = cmp.Or(o.disksPerNode, p.disksPerNode)
		for _, p.rate = range rates {
			if len(rates) > 1 {
				p.name = fmt.Sprint(name, " at ", p.rate)
			}
			if !previous.canPrecede(p) {
				plan = append(plan, nil)
			}
			plan[len(plan)-1], previous = append(plan[len(plan)-1], p), p
		}
	}
	return plan
}

// runSeries measures one system on new disks, unless the profiles do not apply to it.
func (o *productionOptions) runSeries(ctx context.Context, series []profile, system string, seed uint64, results *table) error {
	if system == peerName { // its one copy on a hard disk does not survive the loss of half the servers
		series = slices.DeleteFunc(slices.Clone(series), profile.hasDarkSite)
	}
	if len(series) == 0 {
		return nil
	}
	d, err := o.newDeployment()
	if err != nil {
		return err
	}
	t := &testbed{options: o, profile: series[0], systemName: system, deployment: d}
	defer t.stop()
	startTime := time.Now()
	if err := t.start(ctx, seed); err != nil {
		return d.appendLog(err)
	}
	fmt.Fprintf(o.progress, "%s is loaded after %v\n", system, time.Since(startTime).Round(time.Second))
	if o.startFile != "" {
		for _, err := os.Stat(o.startFile); err != nil && ctx.Err() == nil; _, err = os.Stat(o.startFile) {
			wakeup.Sleep(ctx, 100*time.Millisecond)
		}
	}
	for _, p := range series {
		p.hasFlash = t.profile.hasFlash // start clears it for a build without a flash tier
		t.profile, t.rejectedStepCount = p, 0
		figures, err := t.runProfile(ctx)
		if err != nil {
			return err
		}
		for _, figure := range append(figures, figure{name: "rejected steps", value: float64(t.rejectedStepCount)}) {
			results.addValue(p.name, system, figure)
		}
	}
	return nil
}

// repeatRejectedStep calls measureStep until it is not rejected, or has no attempt left. A fault cannot be repeated.
// A rejected step returns no figures.
func (t *testbed) repeatRejectedStep(measureStep func() (report, error)) (report, error) {
	for attempt := 1; ; attempt++ {
		measured, err := measureStep()
		if err != nil || !measured.isRejected {
			return measured, err
		}
		t.rejectedStepCount++
		if measured.figures = nil; attempt >= t.options.attemptCount || t.profile.fault != noFault {
			return measured, nil
		}
	}
}

// runProfile measures the profile's rate, or searches from it.
func (t *testbed) runProfile(ctx context.Context) ([]figure, error) {
	o := t.options
	measureRate := func(rate float64, warmup, duration time.Duration) (report, error) {
		return t.repeatRejectedStep(func() (report, error) { return t.measureRate(ctx, rate, warmup, duration) })
	}
	switch {
	case t.profile.isAged() && o.isSearch:
		return t.searchDays(ctx)
	case t.profile.isAged():
		measured, err := t.repeatRejectedStep(func() (report, error) { return t.measureDay(ctx, t.profile.rate) })
		return measured.figures, err
	case !o.isSearch:
		measured, err := measureRate(t.profile.rate, o.warmup, o.duration)
		return measured.figures, err
	}
	rate, err := bench.FindHighestRate(t.profile.rate, func(rate float64) (bool, error) {
		measured, err := measureRate(rate, min(searchStepWarmup, o.warmup), min(searchStepDuration, o.duration))
		return len(measured.missedTargets) == 0, err
	})
	for attempt := 0; err == nil && attempt < maxConfirmationCount; attempt, rate = attempt+1, rate*confirmationBackoff {
		var measured report
		if measured, err = measureRate(rate, o.warmup, o.duration); err == nil && len(measured.missedTargets) == 0 {
			return measured.figures, nil
		}
	}
	if err != nil && !errors.Is(err, bench.ErrNoRate) {
		return nil, err
	}
	return []figure{{rateName, 0, true}}, nil
}
