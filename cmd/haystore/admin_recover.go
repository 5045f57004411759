package main

import (
	"cmp"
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

	"github.com/mipic/haystore/internal/cli/recovery"
	"github.com/mipic/haystore/internal/protocol"
)

// recoveryParallelism bounds the requests in flight.
const recoveryParallelism = 64

// recoveryFlags are those of "admin recover".
type recoveryFlags struct {
	since, before           time.Time
	tokenName, tenantName   string
	isDryRun, replacesNewer bool
	isRecursive             *bool
}

func newRecoverObjectsCommand(flags *adminFlags) *cobra.Command {
	var options recoveryFlags
	command := &cobra.Command{
		Use:   "recover {" + keyListUsage[1:] + " | --since TIME}",
		Short: "Store deleted objects again under new IDs, and deleted S3 keys under their names",
		Long: `Store deleted objects again, and print CSV with the columns old_id and new_id. The old IDs stay deleted. Keep the
output: each run makes new copies. An S3 key is written again, and has its name in both columns.`,
	}
	command.Flags().Var(&timeFlag{Time: &options.since}, "since", "the objects deleted at or after this time (RFC 3339), UTC date or age (such as 2h)")
	command.Flags().Var(&timeFlag{Time: &options.before}, "before", "with --since: only objects deleted before this time, date or age")
	command.Flags().StringVar(&options.tokenName, "deleted-by", "", "with --since: only objects deleted by the token of this `name`")
	command.Flags().StringVar(&options.tenantName, "tenant", "", "with --since: only objects of the tenant of this `name`")
	command.Flags().BoolVar(&options.replacesNewer, "replace", false, "also restore keys that were written since: to their previous object, or with --since to the first one replaced")
	command.Flags().BoolVarP(&options.isDryRun, "dry-run", "n", false, "print the old IDs and the names, and store nothing")
	options.isRecursive = addRecursiveFlag(command)
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		hasIDs := slices.ContainsFunc(arguments, func(argument string) bool { return !protocol.IsObjectName(argument) })
		switch hasRange := !options.since.IsZero(); {
		case hasRange && hasIDs, !hasRange && (len(arguments) == 0 || !options.before.IsZero() || options.tokenName != "" || options.tenantName != ""):
			return errors.New("name either objects, or a time range with --since")
		case command.Flags().Changed("tenant") && options.tenantName == "":
			return errors.New("--tenant is empty")
		case *options.isRecursive && (!hasRange || len(arguments) == 0):
			return errors.New("--recursive needs s3://BUCKET/PREFIX/ and --since")
		case options.before.IsZero():
			options.before = time.UnixMilli(math.MaxInt64) // the cluster's clock may be ahead of this one
		case options.before.UnixMilli() <= options.since.UnixMilli():
			return errors.New("--before must be later than --since")
		}
		texts, err := readIDs(command, arguments)
		if err == nil {
			err = checkKeyArguments(texts, *options.isRecursive, true)
		}
		if err != nil {
			return err
		}
		return session.runRecovery(ctx, texts, options)
	})
}

// runRecovery recovers what it has selected also if a search has failed.
func (s *adminSession) runRecovery(ctx context.Context, texts []string, options recoveryFlags) error {
	slices.Sort(texts)
	texts = slices.Compact(texts)
	ids := slices.DeleteFunc(slices.Clone(texts), protocol.IsObjectName)
	var idErr error
	if len(texts) == 0 && !options.since.IsZero() {
		search := protocol.HistorySearch{SinceUnixMilli: options.since.UnixMilli(), BeforeUnixMilli: options.before.UnixMilli(), TokenName: options.tokenName}
		ids, idErr = s.selectDeleted(ctx, search)
		var err error
		if ids, err = s.selectTenantObjects(ctx, ids, options.tenantName); err != nil {
			return err
		}
	}
	versions, keyErr := s.selectVersions(ctx, texts, options)
	if options.tenantName == "" && options.tokenName != "" {
		if err := s.checkOneTenant(ctx, ids, versions, options.tokenName); err != nil {
			return err
		}
	}
	if !options.isDryRun {
		return errors.Join(idErr, keyErr, s.recoverObjects(ctx, ids, versions, options))
	}
	for _, id := range ids {
		fmt.Fprintln(s.output, id)
	}
	for _, version := range versions {
		fmt.Fprintln(s.output, version.Name)
	}
	return errors.Join(idErr, keyErr)
}

// selectVersions returns a version for each matching key among texts, or of all buckets if there are only options.
func (s *adminSession) selectVersions(ctx context.Context, texts []string, options recoveryFlags) (selected []protocol.FoundVersion, failures error) {
	search, hasRange := protocol.VersionSearch{TokenName: options.tokenName, Tenant: options.tenantName}, !options.since.IsZero()
	if hasRange {
		search.SinceUnixMilli, search.BeforeUnixMilli = options.since.UnixMilli(), options.before.UnixMilli()
		if len(s.sites) == 1 {
			search.Site = &s.sites[0]
		}
	}
	names := slices.DeleteFunc(slices.Clone(texts), func(text string) bool { return !protocol.IsObjectName(text) })
	if len(texts) == 0 && hasRange {
		names = []string{""}
	}
	for _, name := range names {
		search.KeySelection = protocol.KeySelection{Name: name, IsRecursive: *options.isRecursive}
		versions, err := recovery.SelectVersions(ctx, s.client, search, hasRange && options.replacesNewer)
		if err != nil {
			return selected, errors.Join(failures, fmt.Errorf("search the earlier versions of S3 keys: %w", err))
		} else if len(versions) == 0 && !hasRange {
			failures = errors.Join(failures, fmt.Errorf("%s has no deleted or overwritten object", name))
		}
		selected = append(selected, versions...)
	}
	if matchCount := len(selected); hasRange && !options.replacesNewer {
		if selected = slices.DeleteFunc(selected, func(version protocol.FoundVersion) bool { return !version.IsDelete }); len(selected) < matchCount {
			fmt.Fprintf(s.progress, "skipped %d overwritten S3 keys, which --replace restores\n", matchCount-len(selected))
		}
	}
	return selected, failures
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
func (s *adminSession) recoverObjects(ctx context.Context, ids []string, versions []protocol.FoundVersion, options recoveryFlags) error {
	var calls errgroup.Group
	var mutex sync.Mutex
	calls.SetLimit(recoveryParallelism)
	output, missingCount := csv.NewWriter(s.output), len(ids)+len(versions)
	writeRow := func(fields ...string) error { return output.WriteAll([][]string{fields}) }
	_ = writeRow("old_id", "new_id") // the next row reports a failure too
	startRecovery := func(text string, send func(context.Context) (protocol.ObjectOutcome, error)) {
		calls.Go(func() error {
			if ctx.Err() != nil {
				return nil
			}
			outcome, err := send(context.WithoutCancel(ctx))
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err != nil:
				fmt.Fprintf(s.progress, "%s: %v\n", text, err)
			case outcome.State == protocol.ObjectRecovered:
				missingCount--
				return writeRow(text, outcome.Detail)
			case outcome.State != protocol.ObjectRefused && protocol.IsObjectName(text) && !options.since.IsZero():
				missingCount--
				fmt.Fprintf(s.progress, "%s: skipped, because %s\n", text, outcome.Detail)
			default:
				fmt.Fprintf(s.progress, "%s: %s %s\n", text, outcome.State, outcome.Detail)
			}
			return nil
		})
	}
	for _, id := range ids {
		startRecovery(id, func(ctx context.Context) (none protocol.ObjectOutcome, _ error) {
			outcomes, err := s.client.RecoverObjects(ctx, []string{id})
			if err != nil || len(outcomes) != 1 {
				return none, cmp.Or(err, fmt.Errorf("the response has %d outcomes for 1 ID", len(outcomes)))
			}
			return outcomes[0], nil
		})
	}
	for _, version := range versions {
		startRecovery(version.Name, func(ctx context.Context) (protocol.ObjectOutcome, error) {
			return s.client.RecoverKey(ctx, protocol.KeyRecovery{Name: version.Name, Position: version.Position, ReplacesNewer: options.replacesNewer})
		})
	}
	if err := calls.Wait(); err != nil || missingCount == 0 {
		return err
	}
	return fmt.Errorf("%d of %d objects were not recovered", missingCount, len(ids)+len(versions))
}
