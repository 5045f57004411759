package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// leaderProbeTimeout outlasts an election.
const leaderProbeTimeout = 4 * time.Second

func newDirectoryRecoverCommand() *cobra.Command {
	settings := node.DefaultDirectoryConfig()
	command := &cobra.Command{
		Use:   "recover --force",
		Short: "Restart a directory that has too few members left, from the surviving members' disks",
		Long: `Restart a directory that has too few members left. Follow the runbook in docs/operate/disaster-recovery.md.

Run it on one stopped member whose disk is intact. Then start all surviving members, that one last. After 15 s the
survivor with the newest log takes over, and members with empty disks can join it. The name table recovers in the same way.

The members that are absent then must be gone for good: three of them could form a second directory. Whatever only
they held is imported from the other site, or else lost.`,
	}
	isForced := command.Flags().Bool("force", false, "confirm that the absent members are gone for good")
	return bindSettings(command, &settings, func(ctx context.Context, _ *slog.Logger) error {
		if !*isForced {
			return errors.New("recovery gives up the absent members; read --help, and confirm with --force")
		}
		return node.CallAsDirectory(settings, func(own, _ *rpc.DirectoryClient) error {
			if hasBothLeaders(ctx, own) {
				return errors.New("the directory has a leader and needs no recovery; start this member as usual")
			}
			if err := consensus.ForceRecovery(settings.DataDirectory); err != nil {
				return err
			}
			if err := table.ForceRecovery(settings.DataDirectory); err != nil {
				fmt.Fprintf(command.ErrOrStderr(), "warning: names stay unavailable until you repeat this on another member: %v\n", err)
			}
			fmt.Fprintf(command.OutOrStdout(), "Prepared %s. Start all surviving members, this one last.\n", settings.DataDirectory)
			return nil
		})
	})
}

// hasBothLeaders reports whether the directory has a leader, and the name table too if it has started.
func hasBothLeaders(ctx context.Context, directory *rpc.DirectoryClient) bool {
	ctx, cancel := context.WithTimeout(ctx, leaderProbeTimeout)
	defer cancel()
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, leaderProbeTimeout/20) {
		status, err := rpc.CallDirectory(ctx, directory, protocol.GetSiteStatus, protocol.SiteStatusRequest{OmitHealthyDisks: true})
		if err == nil && (status.Directory.Table == nil || status.Directory.Table.Leader != "") {
			return true
		}
	}
	return false
}

// isAnswering reports whether a member of directory serves a call within leaderProbeTimeout.
func isAnswering[Request, Response any](ctx context.Context, directory *rpc.DirectoryClient, method protocol.Method[Request, Response], request Request) bool {
	ctx, cancel := context.WithTimeout(ctx, leaderProbeTimeout)
	defer cancel()
	_, err := rpc.CallDirectory(ctx, directory, method, request)
	return err == nil
}
