package pair

import (
	"context"
	"log/slog"
	"time"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

// Comparison paces the passes over a group's state that repair a loss which no mark has revealed.
type Comparison[Cursor any] struct {
	// PassDelay precedes each pass, PageDelay each further page, and RetryDelay the repetition of one that has failed.
	PassDelay, PageDelay, RetryDelay time.Duration
	// ComparePage returns the start of the next page, which after the last one is that of the next pass.
	ComparePage func(ctx context.Context, start Cursor) (next Cursor, isLast bool, _ error)
	Logger      *slog.Logger
}

// Run compares the pages from start on, until ctx ends.
func (c Comparison[Cursor]) Run(ctx context.Context, start Cursor) {
	for wakeup.Sleep(ctx, c.PassDelay); ctx.Err() == nil; {
		delay := c.PageDelay
		if next, isLast, err := c.ComparePage(ctx, start); err != nil {
			c.Logger.Debug("cannot compare a page with the other site's", "error", err)
			delay = c.RetryDelay
		} else if start = next; isLast {
			delay = c.PassDelay
		}
		wakeup.Sleep(ctx, delay)
	}
}
