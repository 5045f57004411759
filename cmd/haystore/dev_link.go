package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/devcluster"
	"github.com/mipic/haystore/internal/lab/devcluster/link"
)

// linkFlags are the flags that the subcommands of "dev link" share.
type linkFlags struct {
	directory *string
	printJSON bool
}

func newDevLinkCommand(directory *string) *cobra.Command {
	flags := &linkFlags{directory: directory}
	command := &cobra.Command{
		Use:   "link",
		Short: "Cut, heal or shape the link of the running cluster",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return errors.New("expected cut, heal, set or status") },
	}
	command.PersistentFlags().BoolVar(&flags.printJSON, "json", false, "print the link's status as JSON")
	command.AddCommand(flags.newCutCommand(), flags.newSetCommand(), &cobra.Command{
		Use: "heal", Short: "End a cut", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.updateLink(command, func(conditions *link.Conditions) { conditions.CutFrom = [2]bool{} })
		},
	}, &cobra.Command{
		Use: "status", Short: "Show the link's conditions and byte counters", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.updateLink(command, nil) },
	})
	return command
}

func (f *linkFlags) newCutCommand() *cobra.Command {
	var from string
	command := &cobra.Command{
		Use: "cut", Short: "Drop all traffic silently", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cutFrom := [2]bool{true, true}
			if command.Flags().Changed("from") {
				var site cluster.Site
				if err := site.UnmarshalText([]byte(from)); err != nil {
					return fmt.Errorf("--from: %w", err)
				}
				cutFrom[site.GetPeer()] = false
			}
			return f.updateLink(command, func(conditions *link.Conditions) { conditions.CutFrom = cutFrom })
		},
	}
	command.Flags().StringVar(&from, "from", "", "drop only what this `site` (a or b) sends")
	return command
}

func (f *linkFlags) newSetCommand() *cobra.Command {
	var requested link.Conditions
	command := &cobra.Command{Use: "set", Short: "Change the conditions that are given, and keep the others", Args: cobra.NoArgs}
	flags := command.Flags()
	flags.DurationVar(&requested.RoundTrip, "rtt", 0, "round-trip time")
	flags.DurationVar(&requested.Jitter, "jitter", 0, "largest random addition to a round trip")
	flags.Var(&requested.Bandwidth, "bandwidth", "limit for each direction, such as 1Gbit")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return f.updateLink(command, func(conditions *link.Conditions) {
			if flags.Changed("rtt") {
				conditions.RoundTrip = requested.RoundTrip
			}
			if flags.Changed("jitter") {
				conditions.Jitter = requested.Jitter
			}
			if flags.Changed("bandwidth") {
				conditions.Bandwidth = requested.Bandwidth
			}
		})
	}
	return command
}

// updateLink applies change, unless it is nil, and prints the resulting status.
func (f *linkFlags) updateLink(command *cobra.Command, change func(*link.Conditions)) error {
	control, err := devcluster.OpenControl(*f.directory)
	if err != nil {
		return err
	}
	var status link.Status
	if change == nil {
		status, err = control.GetLinkStatus(command.Context())
	} else {
		status, err = control.UpdateLink(command.Context(), change)
	}
	if err != nil {
		return err
	}
	output, conditions := command.OutOrStdout(), status.Conditions
	if f.printJSON {
		return json.NewEncoder(output).Encode(status)
	}
	fmt.Fprintf(output, "rtt %s, jitter %s, bandwidth %s, %d connections\n", conditions.RoundTrip, conditions.Jitter, conditions.Bandwidth, status.TunnelCount)
	for _, site := range devcluster.Sites {
		state := "up"
		if conditions.CutFrom[site] {
			state = "cut"
		}
		fmt.Fprintf(output, "%s -> %s: %s, %s delivered\n", site, site.GetPeer(), state, humanize.IBytes(uint64(status.BytesFrom[site])))
	}
	return nil
}

// newDevRunLinkCommand is the link process itself, which "haystore dev" starts.
func newDevRunLinkCommand(directory *string) *cobra.Command {
	var roundTrip time.Duration
	var shard int
	command := &cobra.Command{
		Use: devcluster.LinkCommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return devcluster.RunLink(command.Context(), *directory, shard, roundTrip)
		},
	}
	command.Flags().IntVar(&shard, "shard", 0, "index of this process among those of a large link")
	command.Flags().DurationVar(&roundTrip, "rtt", 0, "round-trip time")
	return command
}
