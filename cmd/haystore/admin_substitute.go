package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
)

func newSubstituteSiteCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "substitute-site SITE --directory ADDRESSES",
		Short: "Replace a lost site by a standby",
		Long: `Replace a lost site by a standby that runs with the bundles of "haystore init standby".

The survivor refuses the old site for good, and uploads resume. Deletes and S3 writes resume once the old site has
confirmed its fence, or after "haystore admin confirm-unreachable". Repeating the command changes nothing.`,
		Args: cobra.ExactArgs(1),
	}
	var request protocol.SubstituteSiteRequest
	command.Flags().StringSliceVar(&request.Members, "directory", nil, "RPC `addresses` of the standby's directory members, comma-separated")
	command.Flags().BoolVar(&request.IsCheck, "check", false, "only check that the standby could take over")
	command.Flags().BoolVar(&request.IsForced, "force", false, "give up the S3 names and volumes that only the old site may have")
	isWaiting := command.Flags().Bool("wait", false, "return once uploads are accepted")
	_ = command.MarkFlagRequired("directory")
	command.MarkFlagsMutuallyExclusive("check", "wait")
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		var site cluster.Site
		if err := site.UnmarshalText([]byte(arguments[0])); err != nil {
			return err
		}
		report, err := session.client.SubstituteSite(ctx, site, request)
		if err != nil {
			return err
		}
		for _, warning := range report.Warnings {
			fmt.Fprintln(session.progress, "warning:", warning)
		}
		outcome := "has replaced"
		if request.IsCheck {
			outcome = "can replace"
		}
		fmt.Fprintf(session.output, "generation %d %s site %s, with %d stores and %d GiB free\n", report.Generation, outcome, site, report.StoreCount, report.FreeBytes/int64(units.GiB))
		if !*isWaiting {
			return nil
		}
		return session.reportResult(admin.PollUntil(ctx, func() (bool, error) {
			status, err := session.client.GetStatus(ctx)
			return status.Summary.Uploads.State == "accepted", err
		}), "uploads are accepted")
	})
}

func newConfirmUnreachableCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-unreachable SITE",
		Short: "Resume deletes and S3 writes although a replaced site has not confirmed its fence",
		Long: `Resume deletes and S3 writes although a replaced site has not confirmed its fence.

The command attests that no client and no node can reach the old site, now or before the survivor's directory does.
Otherwise the old site serves deleted objects and outdated names.`,
		Args: cobra.ExactArgs(1),
	}
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		var site cluster.Site
		if err := site.UnmarshalText([]byte(arguments[0])); err != nil {
			return err
		}
		return session.reportResult(session.client.ConfirmUnreachable(ctx, site), "the replaced site %s counts as unreachable", site)
	})
}
