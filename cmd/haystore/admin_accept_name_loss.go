package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
)

func newAcceptNameLossCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-name-loss",
		Short: "Serve the names that are left after both sites have lost writes",
		Long: `Serve the names that are left after both sites have lost writes.

After a restore, a rollback or a new bootstrap of both directories, the S3 API answers 503. This command makes the remaining
names final: a lost name is not found, and a lost overwrite or delete is undone. It has no effect if no loss is known.`,
		Args: cobra.NoArgs,
	}
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, _ []string) error {
		for _, site := range session.sites {
			if err := session.client.AcceptNameLoss(ctx, site); err != nil {
				return fmt.Errorf("site %s: %w", site, err)
			}
		}
		return session.reportResult(nil, "the name table serves the names that it has")
	})
}
