package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/admin"
	"github.com/mipic/haystore/internal/cluster"
)

// bindProcess makes command find the site of the process that its argument names, and call run.
func (f *adminFlags) bindProcess(command *cobra.Command, run func(ctx context.Context, session *adminSession, site cluster.Site, name string) error) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	return f.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		site, err := session.findSite(ctx, arguments[0])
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

func newDrainCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "drain NODE", Short: "Move a node's copies to other nodes, and give it no new ones"}
	waits := command.Flags().Bool("wait", false, "show the progress, and return when the node holds no copies")
	isForced := command.Flags().Bool("force", false, "drain even if the site is left with too few machines for uploads")
	return flags.bindProcess(command, func(ctx context.Context, session *adminSession, site cluster.Site, name string) error {
		if err := session.client.SetDraining(ctx, site, name, true, *isForced); err != nil || !*waits {
			return session.reportResult(err, "%s is draining", name)
		}
		err := session.waitForCondition(ctx, true, func() (string, error) {
			switch node, err := session.client.GetNode(ctx, site, name); {
			case err != nil || node.CopyCount == 0:
				return "", err
			case !node.Draining:
				return "", &admin.Error{Message: "the drain of " + name + " was cancelled"}
			default:
				return fmt.Sprintf("%s holds %d copies (%s)", name, node.CopyCount, admin.FormatBytes(node.StoredBytes)), nil
			}
		})
		return session.reportResult(err, "%s holds no copies", name)
	})
}

func newUndrainCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "undrain NODE", Short: "End a drain, so that the node takes copies again"}
	return flags.bindProcess(command, func(ctx context.Context, session *adminSession, site cluster.Site, name string) error {
		return session.reportResult(session.client.SetDraining(ctx, site, name, false, false), "%s takes copies again", name)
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
		return session.reportResult(session.client.RemoveNode(ctx, site, name, *isForced), "%s is removed from site %s", name, site)
	})
}

func newSafeToRestartCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "safe-to-restart NAME",
		Short: "Exit with 0 if the site keeps its reads, uploads and quorum without a node or directory member",
		Long: `Exit with 0 if the site keeps its reads, uploads and quorum without a node or directory member, and otherwise with 1.

The answer reserves nothing, so restart one process of a site at a time.`,
	}
	waits := command.Flags().Bool("wait", false, "return when the restart is safe")
	return flags.bindProcess(command, func(ctx context.Context, session *adminSession, site cluster.Site, name string) error {
		err := session.waitForCondition(ctx, *waits, func() (string, error) {
			check, err := session.client.CheckRestart(ctx, site, name)
			if err != nil || check.Safe {
				return "", err
			}
			return fmt.Sprintf("%s is not safe to restart: %s", name, strings.Join(check.Reasons, "; ")), nil
		})
		return session.reportResult(err, "%s is safe to restart", name)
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
