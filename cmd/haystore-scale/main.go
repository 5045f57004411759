// Command haystore-scale measures the directory at the size of a large fleet. It preloads real member processes
// with a generated state, and drives them over real sockets from simulated nodes. See docs/scaling.md.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/devcluster"
	"github.com/mipic/haystore/internal/units"
)

type options struct {
	cluster                                             devcluster.Options
	model                                               model
	phases                                              []string
	duration                                            time.Duration
	steadyDeleteRate, deleteRate, burstRate, volumeRate float64
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use: "haystore-scale", Short: "Measure two real directories under a large simulated fleet", Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error { return runPhases(command.Context(), o) },
	}
	command.AddCommand(&cobra.Command{Use: workerCommand, Hidden: true, RunE: func(*cobra.Command, []string) error { return serveWorker() }})
	flags := command.Flags()
	flags.StringVar(&o.cluster.Executable, "haystore", "./haystore", "`path` of the haystore binary")
	flags.StringVar(&o.cluster.Directory, "dir", "haystore-scale-data", "new `directory` for the members' data and logs, which is kept")
	flags.IntVar(&o.cluster.BasePort, "base-port", devcluster.DefaultBasePort, "first loopback port")
	flags.DurationVar(&o.cluster.RoundTrip, "rtt", 20*time.Millisecond, "round-trip time of the link")
	flags.StringArrayVar(&o.cluster.Assignments, "set", nil, "`KEY=VALUE` for the directory members; repeatable")
	flags.IntVar(&o.model.NodeCount, "nodes-per-site", 1500, "simulated nodes in each site")
	flags.IntVar(&o.model.DisksPerNode, "disks-per-node", 12, "disks of each node")
	flags.IntVar(&o.model.VolumeCount, "volumes", 10_000_000, "preloaded volumes")
	flags.IntVar(&o.model.FullInterval, "full-interval", 25, "one in this many volumes is a stripe of 100,000 needles; the others are replicas of 64")
	flags.StringSliceVar(&o.phases, "phases", []string{"idle", "steady", "deletes", "burst", "failover", "map", "snapshot"}, "phases after the restart of all nodes")
	flags.DurationVar(&o.duration, "duration", time.Minute, "duration of a phase with constant load")
	flags.Float64Var(&o.steadyDeleteRate, "steady-delete-rate", 2000, "deletes per second in the phases steady, failover and snapshot")
	flags.Float64Var(&o.deleteRate, "delete-rate", 20_000, "deletes per second in the phase deletes")
	flags.Float64Var(&o.burstRate, "burst-rate", 100_000, "deletes per second in the phase burst")
	flags.Float64Var(&o.volumeRate, "volume-rate", 5, "volumes that each site opens and seals per second")
	return command
}

func (o options) validate() error {
	for _, name := range o.phases {
		if phases[name] == nil || name == restartPhase {
			return fmt.Errorf("--phases has %q, expected idle, steady, deletes, burst, failover, map or snapshot", name)
		}
	}
	if m := o.model; m.NodeCount < cluster.StripeFragments || min(m.DisksPerNode, m.FullInterval) < 1 || m.VolumeCount < m.NodeCount*m.DisksPerNode {
		return fmt.Errorf("model is %+v, expected at least %d nodes, one disk per node and one volume per disk", m, cluster.StripeFragments)
	}
	return nil
}

func runPhases(ctx context.Context, o options) (err error) {
	if err := o.validate(); err != nil {
		return err
	}
	o.model.CreatedUnix, o.cluster.VolumeSize = time.Now().Unix(), 32*units.GiB
	o.cluster.OnFailure = func(_ string, err error) { fmt.Fprintln(os.Stderr, err) }
	r := &run{options: o}
	r.cluster, err = devcluster.StartDirectories(ctx, o.cluster, func(target *devcluster.Cluster) error {
		settings, err := target.LoadNodeConfig(cluster.SiteA)
		if err != nil {
			return err
		}
		r.options.model.NodeAddress = settings.RPCListen
		startedAt, m := time.Now(), r.options.model
		err = preloadState(m, target)
		fmt.Printf("preloaded %d volumes and tombstones for a quarter of %d objects in %.0f s\n", m.VolumeCount, m.countObjects(), time.Since(startedAt).Seconds())
		return err
	})
	if err != nil {
		return err
	}
	defer r.stopProcesses()
	if err := r.startWorkers(); err != nil {
		return err
	}
	for _, name := range append([]string{restartPhase}, o.phases...) {
		if err := r.measurePhase(ctx, name); err != nil {
			return err
		}
	}
	return nil
}
