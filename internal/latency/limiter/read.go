package limiter

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
)

const (
	// lastSourceWait is the maxWait of a caller that has no other source for its read.
	lastSourceWait = 2 * time.Second
	// burstTimeout is how long such a caller waits, so that a burst can drain.
	burstTimeout = 10 * time.Second
)

// AcquireForRead is Acquire for a read by another node, whose request states maxWait. A caller that has another source
// gets errcode.Busy after maxWait, so that it can ask again. Any other gets errcode.Overloaded after burstTimeout.
func (l *Limiter) AcquireForRead(ctx context.Context, amount int, maxWait time.Duration) error {
	if l.TryAcquire(amount) {
		return nil
	}
	// Short waits time out in every burst, so they must not cause the early refusals of Acquire.
	if maxWait > 0 && maxWait < lastSourceWait {
		if l.waitForGrant(ctx, amount, maxWait) != nil {
			return errcode.BusyError(min(2*maxWait, lastSourceWait))
		}
	} else if l.waitForGrant(ctx, amount, burstTimeout) != nil {
		return errcode.Errorf(errcode.Overloaded, "%s is exhausted", l.options.Name)
	}
	return nil
}
