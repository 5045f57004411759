package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
)

func newConfirmNewClusterCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-new-cluster",
		Short: "Declare that the directories have not replaced earlier ones",
		Long: `Declare that the directories have not replaced earlier ones, as "directory bootstrap --new-cluster" does.

If both were bootstrapped without that flag and without a restore, an ID with an unknown key gets 503, because stopped stores
may hold its object. After this command it gets 404, unless a store has reported a volume of that key.`,
		Args: cobra.NoArgs,
	}
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, _ []string) error {
		for _, site := range session.sites {
			if err := session.client.ConfirmNewCluster(ctx, site); err != nil {
				return fmt.Errorf("site %s: %w", site, err)
			}
		}
		return session.reportResult(nil, "an ID with an unknown key is not found")
	})
}
