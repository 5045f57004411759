package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/cli"
	"github.com/mipic/haystore/internal/protocol"
)

// unverifiedTailExitCode differs from 1, and from the 2 of a Go panic.
const unverifiedTailExitCode = 3

func newConfirmTailsCommand(flags *adminFlags) *cobra.Command {
	command := newOperationCommand(flags, protocol.OperationConfirmTails, "Confirm that the volumes which were open in a power loss have current disks")
	command.Long = `Confirm that no store has started from a snapshot or an old copy of its disks. That ends the audit's report of unverified tails.

It gives up no object, and ends no alarm for missing ones. If the disks are old, run "haystore admin accept-loss" instead.`
	return waitByDefault(command)
}

// checkUnverifiedTails follows an audit that has passed. Both sites record the same tails, so it names one site's.
func (s *adminSession) checkUnverifiedTails(ctx context.Context) error {
	for _, site := range s.sites {
		page, err := s.client.GetAuditPage(ctx, site, "")
		if err != nil {
			return fmt.Errorf("site %s: %w", site, err)
		}
		if page.UnverifiedTailCount > 0 {
			return &cli.ExitError{Code: unverifiedTailExitCode, Cause: fmt.Errorf(`unverified tail in %s, including: %s
Every volume has all its copies, but these were open when their writer and all their holders stopped.
After a crash or power loss nothing is lost: run "haystore admin confirm-tails --all".
If all holders came from old disks, the objects of the last seconds are lost: bring back a current disk, or run "haystore admin accept-loss VOLUME"`,
				english.Plural(page.UnverifiedTailCount, "volume", ""), strings.Join(page.UnverifiedTails, " "))}
		}
	}
	return nil
}
