package writer

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
)

type attemptObserverKey struct{}

// WithAttemptObserver returns a context with which Append calls observe as soon as it sends a needle to a volume.
func WithAttemptObserver(ctx context.Context, observe func(cluster.NeedleKey)) context.Context {
	return context.WithValue(ctx, attemptObserverKey{}, observe)
}

// ReportAttempt calls the observer of ctx, if it has one.
func ReportAttempt(ctx context.Context, key cluster.NeedleKey) {
	if observe, _ := ctx.Value(attemptObserverKey{}).(func(cluster.NeedleKey)); observe != nil {
		observe(key)
	}
}
