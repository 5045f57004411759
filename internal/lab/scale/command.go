// Package scale measures the directory at the size of a large fleet. It preloads real members with a
// generated state, and drives them over real sockets from simulated nodes. Its processes share only their arguments
// and the wall clock, so each may run on another machine. See docs/reference/scaling.md.
package scale

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/cli"
	"github.com/mipic/haystore/internal/config"
	"github.com/mipic/haystore/internal/node"
)

// NewCommand returns "haystore-lab scale".
func NewCommand() *cobra.Command {
	var m model
	root := &cobra.Command{
		Use: "scale", Short: "Measure two real directories under a large simulated fleet",
		PersistentPreRunE: func(*cobra.Command, []string) error { return m.validate() },
	}
	flags := root.PersistentFlags()
	flags.IntVar(&m.NodeCount, "nodes-per-site", 1500, "simulated nodes in each site")
	flags.IntVar(&m.DisksPerNode, "disks-per-node", 12, "disks of each node")
	flags.IntVar(&m.VolumeCount, "volumes", 10_000_000, "preloaded volumes")
	flags.IntVar(&m.FullInterval, "full-interval", 25, "one in this many volumes is a stripe of 100,000 needles; the others are replicas of 64")
	root.AddCommand(newPreloadCommand(&m), newNodesCommand(&m), &cobra.Command{
		Use: "report FILE...", Short: "Merge and print the outputs of \"nodes\"", Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return printMergedReport(command.OutOrStdout(), paths)
		},
	})
	return cli.RequireKnownSubcommand(root)
}

func registerSources(command *cobra.Command, sources *config.Sources) {
	command.Flags().StringVar(&sources.File, "config", "", "TOML `file` from \"haystore init\"")
	command.Flags().StringArrayVar(&sources.Assignments, "set", nil, "`KEY=VALUE` that overrides one setting; repeatable")
}

func newPreloadCommand(m *model) *cobra.Command {
	var sources config.Sources
	command := &cobra.Command{
		Use: "preload", Short: "Bootstrap one directory member with the generated state", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings := node.DefaultDirectoryConfig()
			if err := config.Load(&settings, sources); err != nil {
				return err
			}
			if err := preloadMember(*m, settings); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "preloaded %d volumes and tombstones for a quarter of %d objects\n", m.VolumeCount, m.countObjects())
			return nil
		},
	}
	registerSources(command, &sources)
	return command
}

func newNodesCommand(m *model) *cobra.Command {
	var (
		sources config.Sources
		o       shardOptions
	)
	command := &cobra.Command{
		Use: "nodes NAME:DURATION[:DELETES_PER_SECOND]...", Short: "Simulate a share of one site's nodes through a list of phases",
		Long: `Simulate a share of one site's nodes through a list of phases. Five names also have an effect:

  cold      starts the nodes without saved tombstones
  restart   starts them with the tombstones that they had saved
  stop      kills them, and has to last until their successors are built
  open      makes all gateways allocate their volumes at once, which then stay open
  map       fetches the volume map, as a gateway without a file does

A rate is for the whole site. Any phase with one, even of 0, also opens and seals volumes.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			settings := node.DefaultConfig()
			if err := config.Load(&settings, sources); err != nil {
				return err
			}
			phases, err := parsePhases(arguments)
			if err != nil {
				return err
			}
			simulated, err := newShard(*m, settings.ProcessConfig, o)
			if err != nil {
				return err
			}
			return simulated.runPhases(command.Context(), phases, command.OutOrStdout())
		},
	}
	registerSources(command, &sources)
	flags := command.Flags()
	flags.IntVar(&o.index, "shard", 0, "which share of the site's nodes this process simulates, from 0")
	flags.IntVar(&o.count, "shard-count", 1, "processes that simulate the site")
	flags.Int64Var(&o.startUnix, "start-at", 0, "Unix `time` at which the first phase begins")
	_ = command.MarkFlagRequired("start-at")
	flags.StringVar(&o.deletingSites, "deleting-sites", "a", "`sites` whose gateways delete: a, b or ab")
	flags.Float64Var(&o.volumeRate, "volume-rate", 5, "volumes that each site opens and seals per second")
	flags.StringSliceVar(&o.memberURLs, "member-urls", nil, "base `URLs` of the members whose metrics are reported")
	flags.StringVar(&o.outputPath, "output", "", "`file` for the results, which \"report\" reads")
	return command
}
