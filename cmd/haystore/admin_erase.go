package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	erasePollInterval = time.Second
	// eraseReportInterval spaces the lines that say what a wait is for.
	eraseReportInterval = 15 * time.Second
)

func newEraseCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "erase" + keyListUsage,
		Short: "Erase the bytes of deleted objects, or of S3 keys, now",
		Long: `Take deleted objects out of the trash, and erase their bytes in both sites now. It cannot be undone. The erasure
continues after the command has ended. A live ID stays as it is, and makes the exit code 1.

An S3 key, or with --recursive every key under a prefix, is taken down first, with its earlier versions and open uploads.`,
		Args: cobra.MinimumNArgs(1),
	}
	shouldWait := command.Flags().Bool("wait", false, `wait until "erasure-status" would say erased`)
	isRecursive := addRecursiveFlag(command)
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		ids, err := readIDs(command, arguments)
		if err = cmp.Or(err, checkKeyArguments(ids, *isRecursive, false)); err == nil {
			err = session.deleteKeys(ctx, ids, *isRecursive)
		}
		if err != nil {
			return err
		}
		outcomes, err := session.eraseObjects(ctx, erasureCall{session.client.EraseObjects, session.client.EraseKeys, *isRecursive}, ids, *shouldWait)
		if err != nil {
			return err
		}
		report := newObjectReport(session, protocol.ObjectErased, protocol.ObjectPending)
		report.addOutcomes(outcomes)
		if index := slices.IndexFunc(outcomes, func(outcome protocol.ObjectOutcome) bool { return outcome.NeedsRepeat }); index >= 0 {
			return fmt.Errorf("some copies of %s may be unmarked, because a holder did not answer: repeat the command, or add --wait", outcomes[index].ID)
		}
		return report.getError()
	})
}

// eraseObjects repeats the request for the pending objects if shouldWait is set, until none is left.
func (s *adminSession) eraseObjects(ctx context.Context, call erasureCall, ids []string, shouldWait bool) ([]protocol.ObjectOutcome, error) {
	outcomes, pending := make([]protocol.ObjectOutcome, len(ids)), make([]*protocol.ObjectOutcome, len(ids))
	for index, id := range ids {
		outcomes[index], pending[index] = protocol.ObjectOutcome{ID: id, State: protocol.ObjectPending}, &outcomes[index]
	}
	for isFirstPass, reportedAt := true, time.Now(); len(pending) > 0; isFirstPass = false {
		err := s.runErasePass(ctx, call, pending, len(ids), isFirstPass)
		if err != nil && (isFirstPass || !admin.IsTransient(err)) {
			return nil, err
		}
		pending = slices.DeleteFunc(pending, func(outcome *protocol.ObjectOutcome) bool { return outcome.State != protocol.ObjectPending })
		if !shouldWait || len(pending) == 0 {
			break
		}
		if time.Since(reportedAt) >= eraseReportInterval {
			cause := pending[0].ID + ": " + pending[0].Detail
			if reportedAt = time.Now(); err != nil {
				cause = err.Error()
			}
			fmt.Fprintf(s.progress, "\r%d of %d objects are pending; %s\n", len(pending), len(ids), cause)
		}
		if wakeup.Sleep(ctx, erasePollInterval); ctx.Err() != nil {
			return nil, fmt.Errorf("%d of %d objects are pending, and their erasure continues: %w", len(pending), len(ids), context.Cause(ctx))
		}
	}
	if isTerminal(s.progress) {
		fmt.Fprintln(s.progress)
	}
	return outcomes, nil
}

// runErasePass updates pending. Its bar counts the requested objects in the first pass, and the finished ones afterwards.
func (s *adminSession) runErasePass(ctx context.Context, call erasureCall, pending []*protocol.ObjectOutcome, totalCount int, isFirstPass bool) error {
	description := "erased   "
	if isFirstPass {
		description = "requested"
	}
	bar := progressbar.NewOptions(totalCount, progressbar.OptionSetWriter(s.progress), progressbar.OptionSetVisibility(isTerminal(s.progress)),
		progressbar.OptionSetDescription(description), progressbar.OptionSetWidth(20), progressbar.OptionShowCount(), progressbar.OptionSetPredictTime(false))
	_ = bar.Set(totalCount - len(pending)) // a failure to draw must not end the command
	for batch := range slices.Chunk(pending, admin.MaxTrashBatch) {
		var ids []string
		for _, outcome := range batch {
			ids = append(ids, outcome.ID)
		}
		outcomes, err := call.sendRequests(ctx, ids)
		if err != nil {
			return err
		}
		for index, outcome := range outcomes {
			if *batch[index] = outcome; isFirstPass || outcome.State != protocol.ObjectPending {
				_ = bar.Add(1)
			}
		}
	}
	return nil
}
