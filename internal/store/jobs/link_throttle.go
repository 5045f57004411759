package jobs

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	grantTimeout    = 5 * time.Second
	grantRetryDelay = 100 * time.Millisecond
)

// linkThrottle divides the leader's grants of the link budget among this store's resync jobs, in order of arrival.
type linkThrottle struct {
	directory *rpc.DirectoryClient
	// lock guards the other fields. Unlike a mutex it is fair, and its waiters can be cancelled.
	lock *semaphore.Weighted
	// grantedBytes may be used from usableAt on.
	grantedBytes int64
	usableAt     time.Time
}

func newLinkThrottle(directory *rpc.DirectoryClient) *linkThrottle {
	return &linkThrottle{directory: directory, lock: semaphore.NewWeighted(1)}
}

// awaitBytes fails only if ctx ends, since a job would take any other error for a bad source.
func (t *linkThrottle) awaitBytes(ctx context.Context, byteCount int) error {
	if err := t.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.lock.Release(1)
	for {
		if wakeup.Sleep(ctx, time.Until(t.usableAt)); ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if t.grantedBytes >= int64(byteCount) {
			t.grantedBytes -= int64(byteCount)
			return nil
		}
		grant := t.requestGrant(ctx)
		t.grantedBytes, t.usableAt = t.grantedBytes+grant.ByteCount, time.Now().Add(grant.Delay)
	}
}

func (t *linkThrottle) requestGrant(ctx context.Context) protocol.LinkGrant {
	ctx, cancel := context.WithTimeout(ctx, grantTimeout)
	defer cancel()
	grant, err := rpc.CallDirectory(ctx, t.directory, protocol.AcquireLinkBytes, protocol.Empty{})
	if err != nil {
		return protocol.LinkGrant{Delay: grantRetryDelay}
	}
	return grant
}
