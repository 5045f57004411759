package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
)

func newTenantUsageCommand(flags *adminFlags, printsJSON *bool) *cobra.Command {
	command := &cobra.Command{Use: "usage [NAME]", Short: "Show each tenant's live objects and their bytes", Args: cobra.MaximumNArgs(1)}
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		usage, err := readFromEitherSite(ctx, session, session.client.ListUsage)
		usage = slices.DeleteFunc(usage, func(tenant admin.TenantUsage) bool { return len(arguments) > 0 && tenant.Name != arguments[0] })
		switch {
		case err != nil:
			return err
		case len(usage) == 0:
			return fmt.Errorf("tenant %q does not exist", command.Flags().Arg(0))
		case *printsJSON:
			return writeIndentedJSON(session.output, usage)
		}
		var estimatedNames []string
		for _, tenant := range usage {
			if !tenant.IsAccurate {
				estimatedNames = append(estimatedNames, tenant.Name)
			}
		}
		if len(estimatedNames) > 0 {
			fmt.Fprintf(session.progress, "warning: the figures of %s are estimates until both directories are up and have recounted the objects\n", strings.Join(estimatedNames, ", "))
		}
		table := tabwriter.NewWriter(session.output, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "TENANT\tOBJECTS\tBYTES\tQUOTA")
		for _, tenant := range usage {
			fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", tenant.Name, tenant.ObjectCount, tenant.ByteCount, formatQuota(tenant.QuotaBytes))
		}
		return table.Flush()
	})
}

func newRecountCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "recount", Short: "Count all objects again from their headers, in the background", Args: cobra.NoArgs}
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, _ []string) error {
		err := session.runInSites(func(site cluster.Site) error {
			return admin.PollUntil(ctx, func() (bool, error) { return true, session.client.BeginRecount(ctx, site) })
		})
		return session.reportResult(err, "the recount has begun")
	})
}
