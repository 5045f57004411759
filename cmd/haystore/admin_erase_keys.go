package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/protocol"
)

const keyListUsage = " s3://BUCKET/KEY|s3://BUCKET/PREFIX/|ID|URL|LIST|-..."

func addRecursiveFlag(command *cobra.Command) *bool {
	return command.Flags().BoolP("recursive", "r", false, "every key under each s3://BUCKET/PREFIX/")
}

// checkKeyArguments runs before any change, so that a mistake in one argument loses nothing.
func checkKeyArguments(texts []string, isRecursive, permitsWholeBucket bool) error {
	for _, text := range texts {
		bucket, key, _ := strings.Cut(strings.TrimPrefix(text, protocol.ObjectNamePrefix), "/")
		switch isName, isPrefix := protocol.IsObjectName(text), strings.HasSuffix(text, "/"); {
		case isRecursive && (!isName || !isPrefix || bucket == ""):
			return fmt.Errorf("--recursive: the argument is %q, expected s3://BUCKET/PREFIX/ with its final slash", text)
		case isRecursive && key == "" && !permitsWholeBucket:
			return fmt.Errorf("--recursive: the prefix of %q is empty, which would erase the whole bucket", text)
		case isName && !isRecursive && (isPrefix || bucket == "" || key == ""):
			return fmt.Errorf("the name is %q, expected s3://BUCKET/KEY, or a prefix with --recursive", text)
		}
	}
	return nil
}

// deleteKeys takes down each key among texts, or with isRecursive deletes the keys under each.
func (s *adminSession) deleteKeys(ctx context.Context, texts []string, isRecursive bool) error {
	texts = slices.DeleteFunc(slices.Clone(texts), func(text string) bool { return !protocol.IsObjectName(text) })
	if isRecursive {
		for _, prefix := range texts {
			_, count, err := visitKeyPages(ctx, protocol.KeySelection{Name: prefix, IsRecursive: true}, s.client.DeletePrefix)
			if fmt.Fprintf(s.progress, "%s: deleted %d keys and open uploads\n", prefix, count); err != nil {
				return err
			}
		}
		return nil
	}
	for batch := range slices.Chunk(texts, admin.MaxTrashBatch) {
		outcomes, err := s.client.TakeDownObjects(ctx, batch)
		if err != nil {
			return err
		}
		for _, outcome := range outcomes {
			if outcome.State == protocol.ObjectPending {
				return fmt.Errorf("the takedown of %s is pending, so repeat the command: %s", outcome.ID, outcome.Detail)
			}
		}
	}
	return nil
}

// visitKeyPages returns the first outcome that is not erased, or else that of the last page, and the sum of the counts.
func visitKeyPages(ctx context.Context, selection protocol.KeySelection, call func(context.Context, protocol.KeySelection) (protocol.KeyErasurePage, error),
) (outcome protocol.ObjectOutcome, count int, _ error) {
	for outcome.State = protocol.ObjectErased; ; {
		page, err := call(ctx, selection)
		if err != nil {
			return outcome, count, err
		}
		needsRepeat := outcome.NeedsRepeat || page.Outcome.NeedsRepeat
		if outcome.State == protocol.ObjectErased {
			outcome = page.Outcome
		}
		if outcome.NeedsRepeat, count, selection.Cursor = needsRepeat, count+page.Count, page.Next; len(page.Next) == 0 {
			return outcome, count, nil
		}
	}
}

// erasureCall is the pair of requests that erase, or that check, objects by ID and by name.
type erasureCall struct {
	forIDs      func(context.Context, []string) ([]protocol.ObjectOutcome, error)
	forKeys     func(context.Context, protocol.KeySelection) (protocol.KeyErasurePage, error)
	isRecursive bool
}

// sendRequests returns an outcome for each of up to admin.MaxTrashBatch texts.
func (c erasureCall) sendRequests(ctx context.Context, texts []string) (outcomes []protocol.ObjectOutcome, err error) {
	if ids := slices.DeleteFunc(slices.Clone(texts), protocol.IsObjectName); len(ids) > 0 {
		if outcomes, err = c.forIDs(ctx, ids); err != nil {
			return nil, err
		} else if len(outcomes) != len(ids) {
			return nil, fmt.Errorf("the response has %d outcomes for %d IDs", len(outcomes), len(ids))
		}
	}
	for index, text := range texts {
		if protocol.IsObjectName(text) {
			outcome, _, err := visitKeyPages(ctx, protocol.KeySelection{Name: text, IsRecursive: c.isRecursive}, c.forKeys)
			if err != nil {
				return nil, err
			}
			outcomes = slices.Insert(outcomes, index, outcome)
		}
	}
	return outcomes, nil
}
