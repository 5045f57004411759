package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/cli/transfer"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

type putOptions struct {
	transferFlags
	manifestPath, contentType string
	idempotencyKey, uploadURL string
	headers                   []string
	isResumable               bool
	ttl                       time.Duration
}

func newPutCommand() *cobra.Command {
	var options putOptions
	command := &cobra.Command{
		Use:   "put FILE|DIRECTORY... | -",
		Short: "Upload files, directory trees or standard input",
		Long: "Upload files, directory trees or standard input. For one file, put prints its ID; for more, a manifest\n" +
			"with the columns path and id. With --manifest, running the command again uploads only what is missing or changed.",
		Example: `  haystore put cat.jpg
  haystore put photos --manifest photos.csv
  convert cat.png jpg:- | haystore put - --content-type image/jpeg`,
		Args: cobra.MinimumNArgs(1),
		RunE: options.runPut,
	}
	options.register(command, defaultWriteParallelism)
	command.Flags().StringVarP(&options.manifestPath, "manifest", "m", "", "append to this manifest `file`, and resume from it")
	command.Flags().StringVarP(&options.contentType, "content-type", "t", "", "media `type` (default: from each file's extension)")
	command.Flags().StringArrayVarP(&options.headers, "header", "H", nil, "store this `header`: 'Content-Disposition: ...', 'Content-Encoding: ...' or 'Haystore-Meta-NAME: ...'")
	command.Flags().DurationVar(&options.ttl, "ttl", 0, "let the objects expire after this `duration`, such as 24h")
	command.Flags().StringVar(&options.idempotencyKey, "idempotency-key", "", "for one file: a repeat with this `key` within an hour prints the same ID")
	command.Flags().StringVar(&options.uploadURL, "upload-url", "", "for one file: a signed upload `path`, instead of a token")
	command.Flags().BoolVar(&options.isResumable, "resumable", false, "after a failure, continue a file from its last stored byte")
	return command
}

// announceWaitAfterInterrupt writes a message if stop has not been called 3 s after the end of ctx.
func announceWaitAfterInterrupt(ctx context.Context, messages io.Writer) (stop func()) {
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		if wakeup.Sleep(running, 3*time.Second); running.Err() == nil {
			fmt.Fprintln(messages, "waiting for the IDs of the uploads in flight; a second interrupt exits at once, and may leave them stored without a row")
		}
	})
	return stop
}

func (o *putOptions) runPut(command *cobra.Command, paths []string) error {
	if o.isResumable && o.idempotencyKey != "" {
		return errors.New("--resumable cannot be combined with --idempotency-key; for a repeat that prints the same ID, use --upload-url")
	}
	signal.Ignore(syscall.SIGPIPE) // a closed output ends the batch by its write error
	// A closed terminal is an interrupt too, so that uploads in flight are recorded. nohup ignores SIGHUP.
	ctx := command.Context()
	if !signal.Ignored(syscall.SIGHUP) {
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	defer announceWaitAfterInterrupt(ctx, command.ErrOrStderr())()
	batch, err := o.createBatch(command)
	if err != nil {
		return err
	}
	batch.IsResumable, batch.TTL, batch.IdempotencyKey, batch.UploadURL = o.isResumable, o.ttl, o.idempotencyKey, o.uploadURL
	for _, header := range o.headers {
		name, value, hasColon := strings.Cut(header, ":")
		if !hasColon {
			return fmt.Errorf("--header is %q, expected 'NAME: VALUE'", header)
		}
		batch.Headers = append(batch.Headers, client.WithHeader(name, strings.TrimSpace(value)))
	}
	printID := func(id client.ID, err error) error {
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), id)
		}
		return err
	}
	isSingle := len(paths) == 1 && o.manifestPath == ""
	if slices.Contains(paths, "-") {
		if !isSingle {
			return errors.New(`"-" (standard input) cannot be combined with other paths or --manifest`)
		}
		return printID(batch.PutStream(ctx, command.InOrStdin(), o.contentType))
	}
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if isSingle && info.Mode().IsRegular() {
			return printID(batch.PutFile(ctx, path, info.Size(), o.contentType))
		}
	}

	if o.idempotencyKey != "" || o.uploadURL != "" {
		return errors.New("--idempotency-key and --upload-url take one file or standard input, and no --manifest")
	}
	var manifest *transfer.Manifest
	if o.manifestPath != "" {
		manifest, err = transfer.OpenManifest(o.manifestPath)
	} else {
		manifest, err = transfer.NewManifest(command.OutOrStdout())
	}
	if err != nil {
		return err
	}
	return errors.Join(batch.PutFiles(ctx, paths, o.contentType, manifest), manifest.Close())
}
