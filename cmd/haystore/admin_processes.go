package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
)

// bindProcess makes command find the site of the process that its argument names, and call run.
func (f *adminFlags) bindProcess(command *cobra.Command, run func(ctx context.Context, session *adminSession, site cluster.Site, name string) error) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	return f.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		site, err := session.findSite(ctx, admin.Selection{Name: arguments[0]})
		if err != nil {
			return err
		}
		return run(ctx, session, site, arguments[0])
	})
}

// reportResult prints the message if err is nil, and returns err.
func (s *adminSession) reportResult(err error, format string, arguments ...any) error {
	if err == nil {
		fmt.Fprintf(s.output, format+"\n", arguments...)
	}
	return err
}

func newShowNodeCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "node NODE", Short: "Show a node and its disks"}
	printsJSON := command.Flags().Bool("json", false, "print JSON")
	return flags.bindProcess(command, func(ctx context.Context, session *adminSession, site cluster.Site, name string) error {
		node, err := session.client.GetNode(ctx, site, name)
		if err != nil {
			return err
		}
		if *printsJSON {
			return writeIndentedJSON(session.output, node)
		}
		return node.WriteText(session.output)
	})
}

func newRemoveNodeCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "remove-node NODE",
		Short: "Forget a node that is drained or down",
		Long:  "Forget a node that is drained or down. Any copies that it still has are rebuilt on other nodes at once.",
	}
	isForced := command.Flags().Bool("force", false, "remove the node even if it may hold the last copy of some objects")
	return flags.bindProcess(command, func(ctx context.Context, session *adminSession, site cluster.Site, name string) error {
		return session.reportResult(session.client.Remove(ctx, site, admin.Selection{Name: name}, *isForced),
			"%s is removed from site %s. If it was a gateway, take a backup: a restore of an earlier one lacks its logs.", name, site)
	})
}

func newAddMemberCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "add-member NAME ADDRESS --only-site SITE",
		Short: "Admit a directory member under a new name",
		Long:  "Admit a directory member under a new name. ADDRESS is its rpc_address. A replacement that keeps the old name needs no command.",
		Args:  cobra.ExactArgs(2),
	}
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		if len(session.sites) != 1 {
			return errors.New("--only-site is not set")
		}
		site, name := session.sites[0], arguments[0]
		return session.reportResult(session.client.AddMember(ctx, site, name, arguments[1]), "%s may join the directory of site %s", name, site)
	})
}

func newRemoveMemberCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "remove-member NAME", Short: "Take a member out of its directory"}
	return flags.bindProcess(command, func(ctx context.Context, session *adminSession, site cluster.Site, name string) error {
		return session.reportResult(session.client.RemoveMember(ctx, site, name), "%s is removed from the directory of site %s", name, site)
	})
}
