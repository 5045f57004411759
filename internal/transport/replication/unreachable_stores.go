package replication

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// isolationTimeout outlasts a sender's checks of its relays. A relay that all senders have left gets no new evidence.
const isolationTimeout = time.Minute

// unreachableStores judges a relay by its attempts to open replicas, which a node without a gateway also makes.
type unreachableStores struct {
	mutex sync.Mutex
	// last is the store of the latest attempt, if that got no answer.
	last       cluster.Endpoint
	isolatedAt time.Time
}

// trackOpener returns open with its results recorded.
func (u *unreachableStores) trackOpener(endpoint cluster.Endpoint, open openFunc) openFunc {
	return func(ctx context.Context, observe protocol.AppendObserver) (destination, error) {
		opened, err := open(ctx, observe)
		if ctx.Err() == nil {
			u.recordResult(endpoint, err)
		}
		return opened, err
	}
}

func (u *unreachableStores) recordResult(endpoint cluster.Endpoint, err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	var refusal *errcode.Error
	if err == nil || errors.As(err, &refusal) || errors.Is(err, syscall.ECONNREFUSED) {
		u.last, u.isolatedAt = cluster.Endpoint{}, time.Time{}
		return
	}
	if u.last != endpoint && u.last.Address != "" {
		u.isolatedAt = time.Now()
	}
	u.last = endpoint
}

// isIsolated reports whether several stores have not answered, and none has since.
func (u *unreachableStores) isIsolated() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return time.Since(u.isolatedAt) < isolationTimeout
}
