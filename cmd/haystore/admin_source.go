package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"gopkg.in/ini.v1"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cli"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	backfillPollInterval   = 250 * time.Millisecond
	backfillReportInterval = 5 * time.Second
	// backfillOutageTimeout is how long --wait continues without an answer.
	backfillOutageTimeout = 5 * time.Minute
)

func newSourceCommand(flags *adminFlags) *cobra.Command {
	command := cli.RequireKnownSubcommand(&cobra.Command{
		Use:   "source",
		Short: "Migrate a bucket from another S3 service while it serves",
		Long:  "Migrate a bucket from another S3 service while it serves. docs/operate/migration.md has the runbook.",
	})
	command.AddCommand(newSetSourceCommand(flags), newCopySourceCommand(flags), newSourceStatusCommand(flags), newClearSourceCommand(flags))
	return command
}

func newSetSourceCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "set BUCKET",
		Short: "Serve the keys of an S3 bucket that takes no further writes, unless they are written or deleted here",
		Long:  "Serve the keys of an S3 bucket that takes no further writes, unless they are written or deleted here. Repeat it to change the credentials.",
		Args:  cobra.ExactArgs(1),
	}
	var settings protocol.SourceSettings
	command.Flags().StringVar(&settings.Endpoint, "endpoint", "", "the source's `URL`, such as https://s3.eu-west-1.amazonaws.com")
	command.Flags().StringVar(&settings.Bucket, "source-bucket", "", "the bucket's `name` there")
	path := command.Flags().String("credentials-file", "", "a `file` in the format of the AWS CLI's credentials, with the profile default")
	command.Flags().StringVar(&settings.Region, "region", "", "the source's `region`; the default is that of the profile, or us-east-1")
	command.Flags().BoolVar(&settings.KeepsPublicACLs, "keep-public-acls", false, "keep each object's ACL public-read, at one more request to the source for each")
	for _, name := range []string{"endpoint", "source-bucket", "credentials-file"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		if err := readSourceCredentials(*path, &settings); err != nil {
			return fmt.Errorf("--credentials-file: %w", err)
		}
		status, err := session.client.SetSource(ctx, arguments[0], settings)
		if err == nil {
			printSourceStatus(session.output, status)
		}
		return err
	})
}

// readSourceCredentials never quotes the file.
func readSourceCredentials(path string, settings *protocol.SourceSettings) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	file, err := ini.LoadSources(ini.LoadOptions{InsensitiveKeys: true, IgnoreInlineComment: true, IgnoreContinuation: true}, content)
	if err != nil {
		return fmt.Errorf("%s is not in the format of the AWS CLI's credentials", path)
	}
	profile := file.Section("default")
	settings.AccessKey, settings.SecretKey = profile.Key("aws_access_key_id").Value(), profile.Key("aws_secret_access_key").Value()
	settings.SessionToken, settings.Region = profile.Key("aws_session_token").Value(), cmp.Or(settings.Region, profile.Key("region").Value())
	if settings.AccessKey == "" || settings.SecretKey == "" {
		return fmt.Errorf("%s needs aws_access_key_id and aws_secret_access_key under [default]", path)
	}
	return nil
}

func newCopySourceCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "copy BUCKET",
		Short: "Start or resume the backfill, which the gateways run at batch priority",
		Args:  cobra.ExactArgs(1),
	}
	waits := command.Flags().Bool("wait", false, "wait until the backfill is verified, and fail if it cannot copy a key")
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		status, err := session.client.StartBackfill(ctx, arguments[0])
		if err == nil && *waits {
			status, err = waitForBackfill(ctx, session, status)
		}
		if err != nil {
			return err
		}
		if printSourceStatus(session.output, status); status.State == protocol.SourceFailed {
			return fmt.Errorf("%d keys could not be copied; fix the cause, or delete them, and repeat this command", status.FailedCount)
		}
		return nil
	})
}

func waitForBackfill(ctx context.Context, session *adminSession, status protocol.SourceStatus) (protocol.SourceStatus, error) {
	for answeredAt, reportedAt := time.Now(), time.Now(); status.State == protocol.SourceCopying; {
		wakeup.Sleep(ctx, backfillPollInterval)
		latest, err := session.client.GetSourceStatus(ctx, status.Bucket)
		if err == nil {
			status, answeredAt = latest, time.Now()
		} else if ctx.Err() != nil || !admin.IsTransient(err) || time.Since(answeredAt) > backfillOutageTimeout {
			return status, fmt.Errorf("stopped waiting, while the backfill continues: %w", err)
		}
		if time.Since(reportedAt) >= backfillReportInterval {
			reportedAt = time.Now()
			printSourceProgress(session.progress, status)
		}
	}
	return status, nil
}

func newSourceStatusCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "status BUCKET", Short: "Show the source of a bucket, and the progress of its backfill", Args: cobra.ExactArgs(1)}
	printsJSON := command.Flags().Bool("json", false, "print JSON")
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		status, err := session.client.GetSourceStatus(ctx, arguments[0])
		if err != nil {
			return err
		} else if *printsJSON {
			return json.NewEncoder(session.output).Encode(status)
		}
		printSourceStatus(session.output, status)
		return nil
	})
}

func newClearSourceCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "clear BUCKET", Short: "End a migration whose backfill is verified, and forget the source's credentials", Args: cobra.ExactArgs(1)}
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		status, err := session.client.ClearSource(ctx, arguments[0])
		if err == nil {
			printSourceStatus(session.output, status)
		}
		return err
	})
}

func printSourceStatus(output io.Writer, status protocol.SourceStatus) {
	if status.State == protocol.SourceAbsent {
		fmt.Fprintf(output, "bucket %s has no source\n", status.Bucket)
		return
	}
	fmt.Fprintf(output, "bucket %s has the source %s at %s\n", status.Bucket, status.SourceBucket, status.Endpoint)
	printSourceProgress(output, status)
	for _, failure := range status.Failures {
		fmt.Fprintf(output, "not copied: %q: %s\n", failure.Key, failure.Error)
	}
}

func printSourceProgress(output io.Writer, status protocol.SourceStatus) {
	if status.State == protocol.SourceNotCopied {
		fmt.Fprintln(output, "the backfill has not started")
		return
	}
	listed := humanize.Comma(status.ListedCount)
	if status.State == protocol.SourceCopying && status.PreviousListedCount > 0 {
		listed += " of " + humanize.Comma(status.PreviousListedCount)
	}
	fmt.Fprintf(output, "%s: pass %d has compared %s keys, of which %s failed; %s objects with %s are copied\n",
		status.State, status.Pass, listed, humanize.Comma(status.FailedCount), humanize.Comma(status.CopiedCount), humanize.IBytes(uint64(status.CopiedBytes)))
	if status.Problem != "" {
		fmt.Fprintf(output, "delayed: %s\n", status.Problem)
	}
}
