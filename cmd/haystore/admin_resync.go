package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
)

func newLimitResyncCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "limit-resync",
		Short: "Set how much of the link and the space a rebuilt site uses to copy old data",
		Long: `Set the limits of a resync, in which a rebuilt site copies the volumes that only the other site has.

They apply at once, also to running jobs, and outlast restarts. "haystore status" shows the progress.`,
		Args: cobra.NoArgs,
	}
	budgetText := command.Flags().String("link-budget", "", "the highest `rate`, such as 100Gbit, or \"default\": 500Mbit for each machine, up to 100Gbit")
	reserveDays := command.Flags().Int("reserve-days", 0, "leave space for this many `days` of uploads in a site that is too small for all volumes; initially 21")
	command.MarkFlagsOneRequired("link-budget", "reserve-days")
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, _ []string) error {
		var limits protocol.ResyncLimits
		if command.Flags().Changed("link-budget") {
			var budget units.Bandwidth
			if *budgetText != "default" && (budget.Set(*budgetText) != nil || budget == 0) {
				return fmt.Errorf("--link-budget is %q, expected a rate such as \"100Gbit\", or \"default\"", *budgetText)
			}
			limits.LinkBitsPerSecond = new(int64(budget))
		}
		if command.Flags().Changed("reserve-days") {
			limits.ReserveDays = reserveDays
		}
		if err := session.runInSites(func(site cluster.Site) error { return session.client.SetResyncLimits(ctx, site, limits) }); err != nil {
			return err
		}
		fmt.Fprintln(session.output, "the limits are set")
		return nil
	})
}
