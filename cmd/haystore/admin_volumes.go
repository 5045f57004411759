package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	// progressInterval is the least time between two lines of progress.
	progressInterval = 2 * time.Second
	// maxPrintedSkips keeps the open volumes, which every conversion skips, from filling the screen.
	maxPrintedSkips = 2
)

func newOperationCommand(flags *adminFlags, kind protocol.OperationKind, summary string) *cobra.Command {
	var selectsAll, waits, isForced, purgesTrash bool
	command := &cobra.Command{
		Use:   string(kind) + " {--all | VOLUME}",
		Short: summary,
		Long: summary + `, in both sites, whatever the thresholds say.

VOLUME is 16 hexadecimal digits or the ID of an object in the volume. With --wait, the exit code is 1 if anything failed.
Volumes that do not qualify are reported as skipped, which is not a failure.`,
		Args: func(_ *cobra.Command, arguments []string) error {
			if isForced && !selectsAll {
				return errors.New("--force requires --all")
			}
			if selectsAll && len(arguments) == 0 || !selectsAll && len(arguments) == 1 && arguments[0] != "" {
				return nil
			}
			return errors.New("expected either --all or one volume")
		},
	}
	command.Flags().BoolVar(&selectsAll, "all", false, "select every volume")
	command.Flags().BoolVar(&waits, "wait", false, "show the progress, and return when the work has ended")
	if kind == protocol.OperationCompact {
		command.Flags().BoolVar(&isForced, "force", false, "also delete the parts whose manifest may be on a lost or rolled-back disk")
		command.Flags().BoolVar(&purgesTrash, "purge-trash", false, "with --all: also erase the objects deleted within trash_retention, which ends their recovery")
		command.Long += "\n\nWith --all, recently deleted objects stay recoverable unless --purge-trash is given. Naming a VOLUME always purges its trash."
	}
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		request := admin.OperationRequest{Kind: kind, IsForced: isForced}
		if !selectsAll {
			request.Volume = arguments[0]
		} else if kind == protocol.OperationCompact {
			if request.PurgesTrash = &purgesTrash; !purgesTrash {
				fmt.Fprintln(session.progress, "objects deleted within trash_retention stay on the disks; --purge-trash erases them")
			}
		}
		var printing sync.Mutex
		return session.runInSites(func(site cluster.Site) error {
			var latest admin.Operation
			printedAt := time.Now()
			err := session.client.RunOperation(ctx, site, request, func(progress admin.Operation) bool {
				printing.Lock()
				defer printing.Unlock()
				switch latest = progress; {
				case progress.Finished:
					fmt.Fprintf(session.output, "site %s: %s finished: %s\n", site, kind, describeOperation(kind, progress))
					if progress.Failed == 0 {
						progress.Problems = progress.Problems[:min(len(progress.Problems), maxPrintedSkips)]
					}
					for _, problem := range progress.Problems {
						fmt.Fprintf(session.output, "  %s\n", problem)
					}
				case !waits:
					fmt.Fprintf(session.output, "site %s: %s started\n", site, kind)
				case time.Since(printedAt) >= progressInterval:
					printedAt = time.Now()
					fmt.Fprintf(session.progress, "site %s: %s: %s\n", site, kind, describeOperation(kind, progress))
				}
				return progress.Finished || !waits
			})
			if err == nil && latest.Failed > 0 {
				err = fmt.Errorf("%s failed for %d of %d", kind, latest.Failed, latest.Total)
			}
			return err
		})
	})
}

func describeOperation(kind protocol.OperationKind, progress admin.Operation) string {
	text := fmt.Sprintf("%d of %d volumes done", progress.Done, progress.Total)
	if kind == protocol.OperationScrub {
		text = fmt.Sprintf("%d of %d stores done, %s verified, %d needles repaired, %d copies to be rebuilt",
			progress.Done, progress.Total, admin.FormatBytes(progress.VerifiedBytes), progress.RepairedNeedles, progress.DamagedShards)
	}
	if progress.Skipped+progress.Failed > 0 {
		text += fmt.Sprintf(", %d skipped, %d failed", progress.Skipped, progress.Failed)
	}
	return text
}

func newAuditCommand(flags *adminFlags) *cobra.Command {
	var printsJSON, waits bool
	command := &cobra.Command{
		Use:   "audit",
		Short: "List the volumes that lack copies, and why",
		Long: `List the volumes that lack copies, and why. The exit code is 0 only if the stores have confirmed every copy since the command began.
It is 3 if they have, but a volume's tail is unverified: see "haystore admin confirm-tails".`,
		Args: cobra.NoArgs,
	}
	command.Flags().BoolVar(&printsJSON, "json", false, "print a JSON array")
	command.Flags().BoolVar(&waits, "wait", false, "show the progress of the repairs, and return when no volume lacks a copy")
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, _ []string) error {
		var underReplicated []admin.UnderReplicatedVolume
		var err error
		if waits {
			err = session.waitForCondition(ctx, true, func() (string, error) { return session.describeAuditBlocker(ctx) })
		} else {
			underReplicated, err = session.listUnderReplicated(ctx)
		}
		if len(underReplicated) > 0 {
			err = errors.Join(fmt.Errorf("%d volumes fail the audit", len(underReplicated)), err)
		} else if err == nil {
			err = session.checkUnverifiedTails(ctx)
		}
		switch {
		case printsJSON:
			return errors.Join(err, writeIndentedJSON(session.output, append([]admin.UnderReplicatedVolume{}, underReplicated...)))
		case len(underReplicated) > 0:
			return errors.Join(err, printUnderReplicated(admin.NewTable(session.output), underReplicated))
		case err == nil:
			fmt.Fprintln(session.output, "Every volume has all its copies.")
		}
		return err
	})
}

// checkAuditable spares the long timeout of an audit that cannot succeed.
func checkAuditable(site admin.Site) error {
	switch {
	case site.Error != "":
		return errors.New(site.Error)
	case site.Directory.DisksUnconfirmed:
		return errors.New(`the directory awaits the other site or "haystore admin confirm-disks"`)
	case !site.Directory.Imported:
		return errors.New("the directory is importing the other site's state")
	}
	return nil
}

func (s *adminSession) listUnderReplicated(ctx context.Context) ([]admin.UnderReplicatedVolume, error) {
	status, err := s.client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	var bySite [2][]admin.UnderReplicatedVolume
	err = s.runInSites(func(site cluster.Site) (err error) {
		if err = checkAuditable(status.Sites[site]); err == nil {
			bySite[site], err = s.client.ListUnderReplicated(ctx, site)
		}
		return err
	})
	return slices.Concat(bySite[:]...), err
}

// describeAuditBlocker returns "" if an audit of each site finds nothing.
func (s *adminSession) describeAuditBlocker(ctx context.Context) (string, error) {
	status, err := s.client.GetStatus(ctx)
	if err != nil {
		return "", err
	}
	blocker := s.runInSites(func(site cluster.Site) error {
		if err := checkAuditable(status.Sites[site]); err != nil {
			return err
		}
		page, err := s.client.GetAuditPage(ctx, site, "")
		if err != nil || len(page.Volumes) == 0 {
			return err
		}
		counts, first := status.Sites[site].Volumes, page.Volumes[0]
		count := max(int64(len(page.Volumes)), counts.Degraded+counts.AtRisk+counts.Unreadable)
		return fmt.Errorf("%d volumes fail the audit, such as %s: %s", count, first.Volume, first.Reason)
	})
	if blocker == nil {
		return "", nil
	}
	return blocker.Error(), nil
}

func printUnderReplicated(table admin.Table, underReplicated []admin.UnderReplicatedVolume) error {
	table.AddRow("SITE", "VOLUME", "COPIES", "REQUIRED", "REASON", "REPAIR")
	for _, s := range underReplicated {
		table.AddRow(s.Site, s.Volume, fmt.Sprintf("%d of %d", s.Readable, s.Nominal), fmt.Sprint(s.Required), s.Reason, s.Repair)
	}
	return table.Flush()
}

// unmetConditionError is the blocker that a command without --wait found.
type unmetConditionError string

func (e unmetConditionError) Error() string { return string(e) }

// waitForCondition polls findBlocker until it returns "". Unless waits is set, the first blocker is an error.
func (s *adminSession) waitForCondition(ctx context.Context, waits bool, findBlocker func() (string, error)) error {
	if !waits {
		blocker, err := findBlocker()
		if err == nil && blocker != "" {
			err = unmetConditionError(blocker)
		}
		return err
	}
	var printed string
	var printedAt time.Time
	return admin.PollUntil(ctx, func() (bool, error) {
		blocker, err := findBlocker()
		if blocker != "" && blocker != printed && time.Since(printedAt) >= progressInterval {
			printed, printedAt = blocker, time.Now()
			fmt.Fprintln(s.progress, "waiting:", blocker)
		}
		return blocker == "", err
	})
}
