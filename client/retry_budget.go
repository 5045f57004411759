package client

import (
	"context"
	"errors"
	"net/http"
)

// Retries after a refusal for load add at most retryPercent to the answered requests, after a burst of retryBurst.
const retryPercent, retryBurst = 20, 100

type batchPriorityKey struct{}

// WithBatchPriority returns a context whose calls are batch traffic, such as a backfill. Gateways give them the capacity
// that other traffic leaves. Such a call keeps retrying in an overload while other calls of the client are answered.
func WithBatchPriority(ctx context.Context) context.Context {
	return context.WithValue(ctx, batchPriorityKey{}, true)
}

func hasBatchPriority(ctx context.Context) bool { return ctx.Value(batchPriorityKey{}) != nil }

// takeAttempt reports whether the call may retry after lastError.
func (c *call) takeAttempt(ctx context.Context, lastError error) bool {
	status, isStatus := errors.AsType[*StatusError](lastError)
	isOverload := isStatus && status.Code == codeOverloaded
	isBatch, answerCount := hasBatchPriority(ctx), c.client.answerCount.Load()
	if isBatch && (isOverload || isStatus && status.StatusCode == http.StatusTooManyRequests) && answerCount > c.answerCount {
		c.answerCount, c.failureCount = answerCount, 0
	}
	if c.failureCount++; c.failureCount >= c.client.options.MaxAttempts {
		return false
	}
	switch {
	case c.pinnedSite != nil || c.mayBeComplete: // an upload that may be stored needs its retry to learn the ID
		return true
	case isStatus && status.Code == codeLinkDown && c.isWrite:
		return c.mayRetryInOutage(ctx)
	}
	return !isOverload || isBatch || c.client.retries.TakeTokens(1)
}
