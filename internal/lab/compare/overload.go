package compare

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/config/validation"
)

type overloadOptions struct {
	*options
	profileNames     []string
	duration         time.Duration
	clientCount      int
	coresPerSite     int
	baseLoadFraction float64
	isVerbose        bool
	// tlsSettings is the TOML that makes a node serve HTTPS.
	tlsSettings string
}

func newOverloadCommand(common *options) *cobra.Command {
	o := overloadOptions{options: common}
	command := &cobra.Command{
		Use:     "overload",
		Short:   "Measure overloads with clients that retry at once",
		Example: "  haystore-lab compare overload --profiles burst-3x,dark-site --dir /dev/shm --baseline ./old-haystore",
		Args:    cobra.NoArgs,
		RunE:    o.runProfiles,
	}
	flags := command.Flags()
	flags.StringSliceVar(&o.profileNames, "profiles", slices.Sorted(maps.Keys(overloadProfiles)), "profiles to run")
	flags.DurationVar(&o.duration, "duration", 20*time.Second, "length of the event")
	flags.IntVar(&o.clientCount, "clients", 2000, "players, or requests in flight of a backfill or mass delete")
	flags.IntVar(&o.coresPerSite, "cores-per-site", 1, "cores of each site; the generator gets the rest, and needs at least as many as both")
	flags.Float64Var(&o.baseLoadFraction, "base-load", 0, "ordinary traffic as a `fraction` of the capacity (default: the profile's)")
	flags.BoolVar(&o.isVerbose, "verbose", false, "print each load's latencies, errors and goodput by second")
	return command
}

func (o *overloadOptions) validate() error {
	errs := []error{
		validation.CheckMinimum("--repeats", o.repeatCount, 1), validation.CheckMinimum("--duration", o.duration, 2*recoveryTime),
		validation.CheckRange("--clients", o.clientCount, 1, 1<<16), validation.CheckMinimum("--cores-per-site", o.coresPerSite, 1),
		validation.CheckRange("--base-load", o.baseLoadFraction, 0, 1),
	}
	for _, name := range o.profileNames {
		errs = append(errs, validation.CheckChoice("--profiles", name, slices.Sorted(maps.Keys(overloadProfiles))...))
	}
	return errors.Join(errs...)
}

func (o *overloadOptions) runProfiles(command *cobra.Command, _ []string) (err error) {
	ctx := command.Context()
	if err := o.validate(); err != nil {
		return err
	}
	o.progress = command.ErrOrStderr()
	if o.directory, err = os.MkdirTemp(o.directory, "haystore-compare-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.directory)
	if o.haystorePath == "" {
		if o.haystorePath, err = buildHaystore(ctx, o.directory); err != nil {
			return err
		}
	}
	if o.tlsSettings, err = createTrustedCertificate(o.directory); err != nil {
		return err
	}
	if o.cores, err = pinGenerator(0, 2*o.coresPerSite, 0); err != nil {
		return err
	}
	systemNames := []string{"haystore"}
	if o.baselinePath != "" {
		systemNames = append(systemNames, baselineName)
	}
	var results table
	defer results.writeMarkdown(command.OutOrStdout()) // also after a failure
	for _, name := range o.profileNames {
		for repeat, system := range alternateSystems(systemNames, o.repeatCount) {
			figures, err := o.runProfile(ctx, overloadProfiles[name], system, uint64(repeat))
			if err != nil {
				return fmt.Errorf("%s on %s: %w", name, system, cmp.Or(context.Cause(ctx), err))
			}
			fmt.Fprintf(o.progress, "%s %d/%d %s: %v\n", name, repeat, o.repeatCount, system, figures)
			for _, figure := range figures {
				results.addValue(name, system, figure)
			}
		}
	}
	return nil
}

func (o *overloadOptions) runProfile(ctx context.Context, p overloadProfile, system string, seed uint64) ([]figure, error) {
	d, err := o.newDeployment()
	if err != nil {
		return nil, err
	}
	t := &overloadTestbed{options: o, deployment: d, seed: seed, baseLoadFraction: cmp.Or(o.baseLoadFraction, p.baseLoadFraction, highLoadFraction)}
	defer t.stop()
	if err := t.start(ctx, p, system); err != nil {
		return nil, d.appendLog(err)
	}
	figures, err := p.measure(t, ctx)
	return append([]figure{{"capacity, requests/s", t.capacity.Goodput, true}}, figures...), err
}
