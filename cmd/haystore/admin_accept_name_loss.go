package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// rangeRecoveryTimeout covers the leases of a range's old group, a forced recovery, and the peer's wait for the new group.
	rangeRecoveryTimeout  = 2 * time.Minute
	rangeRecoveryInterval = time.Second
)

func newAcceptNameLossCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-name-loss",
		Short: "Serve the names that are left after both sites have lost writes",
		Long: `Serve the names that are left after both sites have lost writes.

After a restore, a rollback or a new bootstrap of both directories, the S3 API answers 503. This command makes the remaining
names final: a lost name is not found, and a lost overwrite or delete is undone. It has no effect on a range without a known loss.
Lifecycle rules are disabled after a loss in the buckets' range, which may have undone their removal. Check them, and put them again.

A range without a leader needs its table servers back. If they are gone for good, pass --give-up-replicas.`,
		Args: cobra.NoArgs,
	}
	givesUp := command.Flags().Bool("give-up-replicas", false,
		"restart each range without a leader from its running replicas, or else empty; the others are deleted if they return")
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, _ []string) error {
		err := session.acceptNameLoss(ctx, *givesUp)
		for deadline := time.Now().Add(rangeRecoveryTimeout); *givesUp && err != nil && ctx.Err() == nil && time.Now().Before(deadline); {
			wakeup.Sleep(ctx, rangeRecoveryInterval)
			err = session.acceptNameLoss(ctx, true)
		}
		if err != nil {
			return err
		}
		return session.reportResult(nil, "the name table serves the names that it has; check the buckets' lifecycle rules, which a loss disables")
	})
}

func (s *adminSession) acceptNameLoss(ctx context.Context, givesUpReplicas bool) (failures error) {
	for _, site := range s.sites {
		var err error
		if givesUpReplicas {
			err = s.client.GiveUpTableRanges(ctx, site)
		}
		if err == nil {
			err = s.client.AcceptNameLoss(ctx, site)
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("site %s: %w", site, err))
		}
	}
	return failures
}
