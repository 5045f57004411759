package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
)

func newConfirmTimeCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-time",
		Short: "Set the elapsed time to the wall clocks, after an outage of both sites",
		Long: `Show the gap between the cluster's elapsed time and its wall clocks, and what would expire, and close it.

Only the elapsed time ends an object's TTL or its trash retention, and it stands still while no process runs. Check the
wall time with --dry-run first: if it is ahead, objects are erased early. The gap does not count towards any trash retention.

Nothing changes unless both sites answer. Use --only-site while the other one is dark.`,
		Args: cobra.NoArgs,
	}
	isDryRun := command.Flags().Bool("dry-run", false, "show the gap and what would expire, and change nothing")
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, _ []string) error {
		var gaps [2]admin.TimeGap
		if err := session.runInSites(func(site cluster.Site) (err error) {
			gaps[site], err = session.client.DescribeTimeGap(ctx, site)
			return err
		}); err != nil {
			return err
		}
		for _, site := range session.sites {
			printTimeGap(session.output, site, gaps[site])
		}
		for _, site := range session.sites {
			if *isDryRun || gaps[site].Gap == 0 {
				continue
			}
			if err := session.client.ConfirmTime(ctx, site, gaps[site].Gap); err != nil {
				return fmt.Errorf("site %s: %w", site, err)
			}
			fmt.Fprintf(session.output, "site %s: the gap is closed\n", site)
		}
		return nil
	})
}

func printTimeGap(output io.Writer, site cluster.Site, gap admin.TimeGap) {
	formatTime := func(unixMilli int64) string { return time.UnixMilli(unixMilli).UTC().Format(time.RFC3339) }
	wall, elapsed := formatTime(gap.WallUnixMilli), formatTime(gap.ElapsedUnixMilli)
	switch {
	case gap.Gap == 0:
		fmt.Fprintf(output, "site %s: no gap; the elapsed time is %s\n", site, elapsed)
		return
	case gap.Gap < 0:
		fmt.Fprintf(output, "site %s: the wall clocks (%s) are %s behind the elapsed time (%s)\n", site, wall, -gap.Gap.Round(time.Second), elapsed)
		fmt.Fprintln(output, "  objects that expire between those times are served again, unless they are erased")
		return
	case gap.ElapsedUnixMilli == 0:
		fmt.Fprintf(output, "site %s: the wall clocks show %s, and the elapsed time is unknown\n", site, wall)
	default:
		fmt.Fprintf(output, "site %s: the wall clocks (%s) are %s ahead of the elapsed time (%s)\n", site, wall, gap.Gap.Round(time.Second), elapsed)
	}
	qualifier := ""
	if gap.IsCountPartial {
		qualifier = "at least "
	}
	fmt.Fprintf(output, "  closing the gap ends the objects that expire by %s, and erases %s%d volumes (%s)\n", wall, qualifier, gap.ExpiringVolumeCount, admin.FormatBytes(gap.ExpiringBytes))
	fmt.Fprintln(output, "  deleted objects keep the rest of their trash retention")
}
