package main

import (
	"context"
	"encoding/csv"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cli/transfer"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

const idListUsage = " ID|URL|LIST|-..."

func newTakedownCommand(flags *adminFlags) *cobra.Command {
	return bindObjectReport(flags, (*admin.Client).TakeDownObjects, []string{protocol.ObjectDeleted}, &cobra.Command{
		Use:   "takedown s3://BUCKET/KEY|" + idListUsage[1:],
		Short: "Delete objects beyond recovery, also while a site is dark",
		Long: `Delete objects in each site that answers. An object is "pending" until the other site has confirmed it, which
happens by itself when that site returns. Until then the exit code is 1, so repeat the command.

The key of an S3 object is deleted by the run that reaches both sites. That run prints the IDs of all its versions.`,
	})
}

func newErasureStatusCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "erasure-status" + keyListUsage,
		Short: "Succeed once the objects' bytes have left every disk of both sites",
	}
	isRecursive := addRecursiveFlag(command)
	return bindObjectReport(flags, func(client *admin.Client, ctx context.Context, texts []string) ([]protocol.ObjectOutcome, error) {
		if err := checkKeyArguments(texts, *isRecursive, true); err != nil {
			return nil, err
		}
		return erasureCall{client.CheckPurge, client.CheckKeyErasure, *isRecursive}.sendRequests(ctx, texts)
	}, []string{protocol.ObjectErased}, command)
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
