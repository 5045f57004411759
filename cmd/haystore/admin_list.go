package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/admin"
)

// timeFlag takes a time, a date in UTC, or a duration before now.
type timeFlag struct{ *time.Time }

func (timeFlag) Type() string   { return "time" }
func (timeFlag) String() string { return "" }

func (f timeFlag) Set(text string) (err error) {
	if age, err := time.ParseDuration(text); err == nil {
		if strings.ContainsAny(text, "+-") {
			return fmt.Errorf("an age has no sign; for that long ago, write %s", text[1:])
		}
		*f.Time = time.Now().Add(-age)
		return nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if *f.Time, err = time.Parse(layout, text); err == nil && f.Unix() > 0 { // the zero time would mean no filter
			return nil
		}
	}
	return fmt.Errorf("expected a time like %s, a date, or an age like 90m", time.Now().UTC().Format(time.RFC3339))
}

func newListCommand(flags *adminFlags) *cobra.Command {
	var (
		filter     admin.ObjectFilter
		cursor     string
		printsJSON bool
	)
	command := &cobra.Command{
		Use:   "list",
		Short: "List the live objects with their sizes and upload times",
		Long: `List the live objects as CSV, which "haystore get" and "haystore delete" accept.

Each object costs one background disk read. An upload in progress, and a duplicate that a hedge or a failure left, can be
listed for some seconds: use --before 5m to leave them out.`,
		Args: cobra.NoArgs,
	}
	command.Flags().Var(timeFlag{&filter.Since}, "since", "only objects uploaded at or after this time (RFC 3339), UTC date or age (such as 24h)")
	command.Flags().Var(timeFlag{&filter.Before}, "before", "only objects uploaded before this time, date or age")
	command.Flags().StringVar(&cursor, "cursor", "", "continue an interrupted listing from the `position` in its error message")
	command.Flags().BoolVar(&printsJSON, "json", false, "print one JSON object per line")
	return flags.bindSession(command, func(ctx context.Context, session *adminSession, _ []string) error {
		output := bufio.NewWriter(session.output)
		if !printsJSON && cursor == "" {
			fmt.Fprintln(output, "id,size,uploaded_at")
		}
		err := session.client.ListObjects(ctx, filter, cursor, func(page admin.ObjectPage) error {
			for _, object := range page.Objects {
				if printsJSON {
					_ = json.NewEncoder(output).Encode(object) // Flush reports a failed write
				} else {
					fmt.Fprintf(output, "%s,%d,%s\n", object.ID, object.Size, object.UploadedAt.Format("2006-01-02T15:04:05.000Z07:00"))
				}
			}
			if err := output.Flush(); err != nil {
				return err
			}
			cursor = page.Next
			return nil
		})
		if err != nil && cursor != "" {
			return fmt.Errorf("the listing is incomplete; continue it with --cursor %s: %w", cursor, err)
		}
		return err
	})
}
