package main

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	idListUsage = " ID|URL|LIST|-..."
	// trashParallelism bounds the requests in flight.
	trashParallelism = 64
)

func newTakedownCommand(flags *adminFlags) *cobra.Command {
	return bindObjectReport(flags, (*admin.Client).TakeDownObjects, []string{protocol.ObjectDeleted}, &cobra.Command{
		Use:   "takedown" + idListUsage,
		Short: "Delete objects beyond recovery, also while a site is dark",
		Long: `Delete objects in each site that answers. An object is "pending" until the other site has confirmed it, which
happens by itself when that site returns. Until then the exit code is 1, so repeat the command.`,
	})
}

func newErasureStatusCommand(flags *adminFlags) *cobra.Command {
	return bindObjectReport(flags, (*admin.Client).CheckErasure, []string{protocol.ObjectErased}, &cobra.Command{
		Use:   "erasure-status" + idListUsage,
		Short: "Succeed once the objects' bytes have left every disk of both sites",
	})
}

func newConfirmDestroyedCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-destroyed NODE --only-site SITE",
		Short: "Confirm that every disk that has left a node is wiped or destroyed",
		Long:  `Confirm that every disk that has left a node is wiped or destroyed. Until then, "erasure-status" waits for those disks.`,
	}
	return flags.bindProcess(command, func(ctx context.Context, session *adminSession, site cluster.Site, name string) error {
		return session.reportResult(session.client.ConfirmDestruction(ctx, site, name), "the disks that have left %s count as destroyed", name)
	})
}

// bindObjectReport makes command print the outcome of call for each listed object, and fail unless all are in goodStates.
func bindObjectReport(
	flags *adminFlags, call func(*admin.Client, context.Context, []string) ([]protocol.ObjectOutcome, error), goodStates []string, command *cobra.Command,
) *cobra.Command {
	command.Args = cobra.MinimumNArgs(1)
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		ids, err := readIDs(command, arguments)
		if err != nil {
			return err
		}
		output, badCount := csv.NewWriter(session.output), 0
		_ = output.Write([]string{"id", "state", "detail"}) // Error reports a failed write
		for batch := range slices.Chunk(ids, admin.MaxTrashBatch) {
			outcomes, err := call(session.client, ctx, batch)
			if err != nil {
				return err
			}
			for _, outcome := range outcomes {
				if _ = output.Write([]string{outcome.ID, outcome.State, outcome.Detail}); !slices.Contains(goodStates, outcome.State) {
					badCount++
				}
			}
			output.Flush()
		}
		if badCount > 0 {
			return fmt.Errorf("%d of %d objects are not %s", badCount, len(ids), goodStates[0])
		}
		return output.Error()
	})
}

func readIDs(command *cobra.Command, arguments []string) (ids []string, _ error) {
	entries, err := readEntries(command, arguments)
	for _, entry := range entries {
		ids = append(ids, string(entry.ID))
	}
	return ids, err
}

func newRecoverObjectsCommand(flags *adminFlags) *cobra.Command {
	var (
		since, before time.Time
		tokenName     string
		isDryRun      bool
	)
	command := &cobra.Command{
		Use:   "recover {" + idListUsage[1:] + " | --since TIME}",
		Short: "Store deleted objects again under new IDs",
		Long: `Store deleted objects again, and print CSV with the columns old_id and new_id. The old IDs stay deleted. Keep the
output: each run makes new copies.`,
	}
	command.Flags().Var(&timeFlag{Time: &since}, "since", "the objects deleted at or after this time (RFC 3339), UTC date or age (such as 2h)")
	command.Flags().Var(&timeFlag{Time: &before}, "before", "with --since: only objects deleted before this time, date or age")
	command.Flags().StringVar(&tokenName, "deleted-by", "", "with --since: only objects deleted by the token of this `name`")
	command.Flags().BoolVarP(&isDryRun, "dry-run", "n", false, "print the old IDs, and store nothing")
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		if since.IsZero() == (len(arguments) == 0) || since.IsZero() && (!before.IsZero() || tokenName != "") {
			return errors.New("name either objects, or a time range with --since")
		}
		ids, err := readIDs(command, arguments)
		if err != nil {
			return err
		}
		if !since.IsZero() {
			if before.IsZero() {
				before = time.UnixMilli(math.MaxInt64) // a log's clock may be ahead of this one
			}
			ids, err = session.listDeletes(ctx, protocol.ListDeletesRequest{SinceUnixMilli: since.UnixMilli(), BeforeUnixMilli: before.UnixMilli(), TokenName: tokenName})
		}
		slices.Sort(ids)
		if ids = slices.Compact(ids); !isDryRun {
			return errors.Join(err, session.recoverObjects(ctx, ids))
		}
		for _, id := range ids {
			fmt.Fprintln(session.output, id)
		}
		return err
	})
}

// recoverObjects finishes the requests in flight after an interrupt, so that every new ID is printed.
func (s *adminSession) recoverObjects(ctx context.Context, ids []string) error {
	var calls errgroup.Group
	var mutex sync.Mutex
	calls.SetLimit(trashParallelism)
	missingCount := len(ids)
	fmt.Fprintln(s.output, "old_id,new_id")
	for _, id := range ids {
		calls.Go(func() error {
			if ctx.Err() != nil {
				return nil
			}
			outcomes, err := s.client.RecoverObjects(context.WithoutCancel(ctx), []string{id})
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err != nil || len(outcomes) != 1:
				fmt.Fprintf(s.progress, "%s: %v\n", id, err)
			case outcomes[0].State != protocol.ObjectRecovered:
				fmt.Fprintf(s.progress, "%s: %s %s\n", id, outcomes[0].State, outcomes[0].Detail)
			default:
				missingCount--
				_, err = fmt.Fprintf(s.output, "%s,%s\n", id, outcomes[0].Detail)
				return err
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil || missingCount == 0 {
		return err
	}
	return fmt.Errorf("%d of %d objects were not recovered", missingCount, len(ids))
}
