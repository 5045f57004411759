package rpc

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sitetime"
)

// ExchangeTime calls protocol.ExchangeTime. The reading is zero if the leader gives
// none, or gives it too late to be accurate.
func (d *DirectoryClient) ExchangeTime(ctx context.Context, count sitetime.Count) (reading sitetime.Reading, roundTrip time.Duration) {
	const timeout = sitetime.Tolerance / 2
	sentAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reading, err := CallDirectory(ctx, d, protocol.ExchangeTime, count)
	if roundTrip = time.Since(sentAt); err != nil || roundTrip >= timeout { // a paused process may receive a response after the timeout
		return sitetime.Reading{}, 0
	}
	return reading, roundTrip
}
