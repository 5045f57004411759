package store

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/sys/quota"
)

// defaultMemoryWait applies to a read that states no MaxWait.
const defaultMemoryWait = 2 * time.Second

// readMemory bounds the buffers of the reads that wait for one disk. Ten clips can fill it, though the disk reads them
// in a third of a second. So further clips wait instead of failing, and together they leave a quarter to images.
type readMemory struct {
	total     quota.Quota
	clips     *semaphore.Weighted
	clipLimit int64
}

func newReadMemory(limit int64) *readMemory {
	clipLimit := limit - limit/4
	return &readMemory{total: quota.Quota{Limit: limit}, clips: semaphore.NewWeighted(clipLimit), clipLimit: clipLimit}
}

// acquireBytes refuses a clip with a BusyError after maxWait, so that a gateway without another source can ask again.
func (m *readMemory) acquireBytes(ctx context.Context, length int, maxWait time.Duration) error {
	if length > iosched.MaxImageBytes {
		maxWait = cmp.Or(maxWait, defaultMemoryWait)
		ctx, cancel := context.WithTimeoutCause(ctx, maxWait, errcode.BusyError(2*maxWait))
		defer cancel()
		if m.clips.Acquire(ctx, min(int64(length), m.clipLimit)) != nil {
			return context.Cause(ctx)
		}
	}
	if !m.total.TryAcquire(length) {
		m.releaseClipBytes(length)
		return errDiskOverloaded
	}
	return nil
}

func (m *readMemory) releaseBytes(length int) {
	m.total.Release(length)
	m.releaseClipBytes(length)
}

func (m *readMemory) releaseClipBytes(length int) {
	if length > iosched.MaxImageBytes {
		m.clips.Release(min(int64(length), m.clipLimit))
	}
}
