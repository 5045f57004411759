package compare

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/lab/bench"
)

const baselineName = "baseline"

type options struct {
	haystorePath, baselinePath string
	peerPath                   string
	haystoreArguments          []string
	peerEnvironment            []string
	systemNames, scenarioNames []string
	repeatCount, preloadCount  int
	warmup, duration           time.Duration
	rate                       float64
	readSetSize                units.Bytes
	nodesPerSite, basePort     int
	linkRoundTrip              time.Duration
	serverCoreCount            int
	generatorCoreCount         int
	firstCore                  int
	directory                  string

	cores    coreAssignment
	progress io.Writer
	// cluster is the running system, or nil, and target leads to it.
	cluster *deployment
	target  bench.Target
}

// NewCommand returns the compare command of haystore-lab.
func NewCommand() *cobra.Command {
	o := options{readSetSize: 256 * units.MiB}
	command := &cobra.Command{
		Use:   "compare",
		Short: "Compare haystore's CPU cost with SeaweedFS, nginx and fio",
		Args:  cobra.NoArgs,
		RunE:  o.runComparison,
	}
	command.AddCommand(newProductionCommand(&o), newOverloadCommand(&o), newRoutesCommand(&o), newBreakdownCommand(&o), newFloorCommand(&o),
		newDisksCommand(), newLoadCommand())
	flags := command.PersistentFlags()
	flags.StringVar(&o.haystorePath, "haystore", "", "haystore `binary` (default: built from the current module)")
	flags.StringVar(&o.baselinePath, "baseline", "", "an older haystore `binary` to run as well")
	flags.StringVar(&o.peerPath, "seaweedfs", "weed", "SeaweedFS `binary`; tested with 4.18, which syncs one of its four copies")
	flags.StringArrayVar(&o.haystoreArguments, "haystore-arg", nil, "extra `argument` for \"haystore dev\", such as --set=KEY=VALUE; not for the baseline")
	flags.StringSliceVar(&o.peerEnvironment, "seaweedfs-env", defaultPeerEnvironment, "environment of the SeaweedFS servers")
	flags.IntVar(&o.repeatCount, "repeats", 3, "runs of each system in each scenario")
	flags.DurationVar(&o.linkRoundTrip, "rtt", 20*time.Millisecond, "round trip of haystore's link; SeaweedFS crosses none")
	flags.IntVar(&o.basePort, "base-port", 14000, "first of 200 loopback ports; SeaweedFS also uses those 10,000 higher")
	flags.StringVar(&o.directory, "dir", os.TempDir(), "`directory` for the servers' data, which is removed after each run")
	flags = command.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&o.systemNames, "systems", []string{"haystore", peerName, "nginx", "fio"}, "systems to run")
	flags.StringSliceVar(&o.scenarioNames, "scenarios", getScenarioNames(), "scenarios to run")
	flags.DurationVar(&o.warmup, "warmup", 2*time.Second, "unmeasured load before each run")
	flags.DurationVar(&o.duration, "duration", 10*time.Second, "measured time of each run")
	flags.Float64Var(&o.rate, "rate", 2000, "requests per second of equal-rate, and of the first step of cached-mix")
	flags.IntVar(&o.preloadCount, "preload", 1000, "objects, of 340 KB on average, to upload before the mix")
	flags.Var(&o.readSetSize, "read-set", "bytes that the read scenarios upload and then read")
	flags.IntVar(&o.nodesPerSite, "nodes-per-site", 4, "haystore nodes per site; SeaweedFS gets as many volume servers in all")
	flags.IntVar(&o.serverCoreCount, "server-cores", 0, "cores for the servers (default: half, at most 8)")
	flags.IntVar(&o.generatorCoreCount, "generator-cores", 0, "cores for the generator and the link emulator (default: the rest)")
	flags.IntVar(&o.firstCore, "first-core", 0, "number of available cores to skip")
	return command
}

func (o *options) runComparison(command *cobra.Command, _ []string) (err error) {
	ctx := command.Context()
	if o.repeatCount < 1 || o.nodesPerSite < 3 || o.rate <= 0 {
		return fmt.Errorf("--repeats is %d, --nodes-per-site %d and --rate %v; expected at least 1, at least 3 and above 0",
			o.repeatCount, o.nodesPerSite, o.rate)
	}
	o.progress = command.ErrOrStderr()
	selected, err := selectScenarios(o.scenarioNames)
	if err != nil {
		return err
	}
	if o.directory, err = os.MkdirTemp(o.directory, "haystore-compare-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.directory)
	systems, err := o.selectSystems(ctx)
	if err != nil {
		return err
	}
	if o.cores, err = pinGenerator(o.firstCore, o.serverCoreCount, o.generatorCoreCount); err != nil {
		return err
	}
	var results table
	defer func() { // print what was measured, also after a failure
		results.writeMarkdown(command.OutOrStdout())
		o.writeConditions(command.OutOrStdout())
	}()
	for repeat, system := range alternateSystems(systems, o.repeatCount) {
		if err := o.runScenarios(ctx, selected, system, repeat, &results); err != nil {
			return err
		}
	}
	return nil
}

// alternateSystems yields each system with each repeat number from 1. Another goes first each time, so that drift
// affects all equally.
func alternateSystems[System any](systems []System, repeatCount int) iter.Seq2[int, System] {
	return func(yield func(int, System) bool) {
		for repeat := range repeatCount {
			for index := range systems {
				if !yield(repeat+1, systems[(index+repeat)%len(systems)]) {
					return
				}
			}
		}
	}
}

func (o *options) runScenarios(ctx context.Context, scenarios []scenario, system system, repeat int, results *table) error {
	defer o.stopCluster()
	for _, scenario := range scenarios {
		figures, err := system.measure(ctx, scenario, uint64(repeat))
		if err != nil {
			return fmt.Errorf("%s on %s: %w", scenario.name, system.name, cmp.Or(context.Cause(ctx), err))
		}
		for _, figure := range figures {
			results.addValue(scenario.name, system.name, figure)
		}
		if len(figures) > 0 {
			fmt.Fprintf(o.progress, "%s %d/%d %s: %v\n", scenario.name, repeat, o.repeatCount, system.name, figures)
		}
	}
	return nil
}

// system is something to measure. measure returns no figures for a scenario that does not apply.
type system struct {
	name    string
	measure func(ctx context.Context, scenario scenario, seed uint64) ([]figure, error)
}

func (o *options) selectSystems(ctx context.Context) (systems []system, err error) {
	programs := []string{"taskset"}
	for _, name := range o.systemNames {
		switch name {
		case "haystore":
			if o.haystorePath == "" {
				if o.haystorePath, err = buildHaystore(ctx, o.directory); err != nil {
					return nil, err
				}
			}
			systems = append(systems, o.newStoreSystem(name, o.newHaystoreStarter(o.haystorePath, o.haystoreArguments)))
			programs = append(programs, o.haystorePath)
		case peerName:
			systems, programs = append(systems, o.newStoreSystem(name, o.startSeaweedFS)), append(programs, o.peerPath)
		case "nginx":
			systems, programs = append(systems, system{name, o.measureNginx}), append(programs, name)
		case "fio":
			systems, programs = append(systems, system{name, o.measureFio}), append(programs, name)
		default:
			return nil, fmt.Errorf("--systems has %q, expected haystore, %s, nginx or fio", name, peerName)
		}
	}
	if o.baselinePath != "" {
		systems = append(systems, o.newStoreSystem(baselineName, o.newHaystoreStarter(o.baselinePath, nil)))
		programs = append(programs, o.baselinePath)
	}
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			return nil, fmt.Errorf("%w; install it, or leave its system out of --systems", err)
		}
	}
	return systems, nil
}

func (o *options) writeConditions(output io.Writer) {
	fmt.Fprintf(output, `
Median (lowest-highest) of %d runs of %v. Ratios above 1 favour haystore.
Servers: %d per system on cores %s; CPU time includes directory members and the master. Generator: cores %s.
haystore crosses an emulated %v link (the emulator runs on the generator's cores) and syncs four copies.
SeaweedFS crosses no link, syncs one copy, and has the same latency limits.
nginx serves static files and verifies nothing. fio appends and syncs 152 KiB; its rate is divided by four copies.
`, o.repeatCount, o.duration, 2*o.nodesPerSite, formatCores(o.cores.server), formatCores(o.cores.generator), o.linkRoundTrip)
}
