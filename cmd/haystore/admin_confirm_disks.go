package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"
)

func newConfirmDisksCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-disks --only-site SITE",
		Short: "Let a site serve that has restarted while the other is unreachable",
		Long: `Let a site serve that has restarted while the other is unreachable.

The command attests that no directory member of the site has started from a snapshot or an old copy of its data_dir, and
that the site has not been rebuilt elsewhere. Otherwise the site serves deleted objects until it reaches the other.
The confirmation lasts until all the site's processes have stopped again.`,
		Args: cobra.NoArgs,
	}
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, _ []string) error {
		if len(session.sites) != 1 {
			return errors.New("--only-site is not set")
		}
		site := session.sites[0]
		return session.reportResult(session.client.ConfirmDisks(ctx, site), "the disks of site %s count as current", site)
	})
}
