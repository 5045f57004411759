package main

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cli/recovery"
	"github.com/mipic/haystore/internal/cli/transfer"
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
		Use:   "takedown s3://BUCKET/KEY|" + idListUsage[1:],
		Short: "Delete objects beyond recovery, also while a site is dark",
		Long: `Delete objects in each site that answers. An object is "pending" until the other site has confirmed it, which
happens by itself when that site returns. Until then the exit code is 1, so repeat the command.

The key of an S3 object is deleted by the run that reaches both sites. That run prints its IDs, for "admin erase".`,
	})
}

func newErasureStatusCommand(flags *adminFlags) *cobra.Command {
	return bindObjectReport(flags, (*admin.Client).CheckPurge, []string{protocol.ObjectErased}, &cobra.Command{
		Use:   "erasure-status" + idListUsage,
		Short: "Succeed once the objects' bytes have left every disk of both sites",
	})
}

func newConfirmInUseCommand(flags *adminFlags) *cobra.Command {
	return bindObjectReport(flags, (*admin.Client).ConfirmInUse, []string{protocol.ObjectInUse}, &cobra.Command{
		Use:   "confirm-in-use" + idListUsage,
		Short: "Confirm that your application has the IDs that erasure-status names",
		Long: `Confirm that your application has these IDs. "erasure-status" then no longer takes their objects for duplicates of
deleted ones with the same content. It cannot be undone.`,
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
		report := newObjectReport(session, goodStates...)
		for batch := range slices.Chunk(ids, admin.MaxTrashBatch) {
			outcomes, err := call(session.client, ctx, batch)
			if err != nil {
				return err
			}
			report.addOutcomes(outcomes)
		}
		return report.getError()
	})
}

// objectReport prints outcomes as CSV, and counts those that are not in goodStates.
type objectReport struct {
	output               *csv.Writer
	goodStates           []string
	totalCount, badCount int
}

func newObjectReport(session *adminSession, goodStates ...string) *objectReport {
	report := &objectReport{output: csv.NewWriter(session.output), goodStates: goodStates}
	_ = report.output.Write([]string{"id", "state", "detail"}) // getError reports a failed write
	return report
}

func (r *objectReport) addOutcomes(outcomes []protocol.ObjectOutcome) {
	for _, outcome := range outcomes {
		if _ = r.output.Write([]string{outcome.ID, outcome.State, outcome.Detail}); !slices.Contains(r.goodStates, outcome.State) {
			r.badCount++
		}
	}
	r.totalCount += len(outcomes)
	r.output.Flush()
}

func (r *objectReport) getError() error {
	if r.badCount > 0 {
		return fmt.Errorf("%d of %d objects are not %s", r.badCount, r.totalCount, r.goodStates[0])
	}
	return r.output.Error()
}

func readIDs(command *cobra.Command, arguments []string) (ids []string, _ error) {
	ids = slices.DeleteFunc(slices.Clone(arguments), func(argument string) bool { return !protocol.IsObjectName(argument) })
	entries, err := readEntries(command, slices.DeleteFunc(slices.Clone(arguments), protocol.IsObjectName), transfer.RefuseTitle)
	for _, entry := range entries {
		ids = append(ids, string(entry.ID))
	}
	return ids, err
}

func newRecoverObjectsCommand(flags *adminFlags) *cobra.Command {
	var (
		since, before time.Time
		tokenName     string
		tenantName    string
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
	command.Flags().StringVar(&tenantName, "tenant", "", "with --since: only objects of the tenant of this `name`")
	command.Flags().BoolVarP(&isDryRun, "dry-run", "n", false, "print the old IDs, and store nothing")
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		if since.IsZero() == (len(arguments) == 0) || since.IsZero() && (!before.IsZero() || tokenName != "" || tenantName != "") {
			return errors.New("name either objects, or a time range with --since")
		}
		if command.Flags().Changed("tenant") && tenantName == "" {
			return errors.New("--tenant is empty")
		}
		ids, err := readIDs(command, arguments)
		if err != nil {
			return err
		}
		if !since.IsZero() {
			if before.IsZero() {
				before = time.UnixMilli(math.MaxInt64) // the cluster's clock may be ahead of this one
			}
			if before.UnixMilli() <= since.UnixMilli() {
				return errors.New("--before must be later than --since")
			}
			ids, err = session.selectDeleted(ctx, protocol.HistorySearch{SinceUnixMilli: since.UnixMilli(), BeforeUnixMilli: before.UnixMilli(), TokenName: tokenName})
			var tenantErr error
			if ids, tenantErr = session.selectTenantObjects(ctx, ids, tenantName, tokenName); tenantErr != nil {
				return tenantErr
			}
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

var exclusionTexts = map[protocol.Exclusion]string{
	protocol.DeletedEarlier:      "its first delete precedes --since",
	protocol.DeletedByOtherToken: "another token has deleted it too",
	recovery.MayBeDeletedEarlier: "an incomplete log may hide a delete before --since",
	protocol.TakenDown:           "it was taken down",
	protocol.DeleteTimeUncertain: "its delete may lie outside the time range",
}

// selectDeleted reports each object that it skips.
func (s *adminSession) selectDeleted(ctx context.Context, search protocol.HistorySearch) ([]string, error) {
	if len(s.sites) == 1 {
		search.Site = &s.sites[0]
	}
	selection, err := recovery.SelectObjects(ctx, s.client, search)
	for _, id := range slices.Sorted(maps.Keys(selection)) {
		if exclusion := selection[id]; exclusion != "" {
			fmt.Fprintf(s.progress, "%s: skipped, because %s\n", id, exclusionTexts[exclusion])
		}
	}
	return selection.ListIDs(""), err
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
