package resumable

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/sys/panics"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	renewalInterval = time.Second
	// leaseTimeout is how long a request must observe an unchanged lease before it ignores it. No clocks are compared.
	leaseTimeout      = 8 * time.Second
	leasePollInterval = 200 * time.Millisecond
)

// Lease names the request that is completing an upload, so that repeats wait for its copy instead of starting theirs.
// It only saves work: the idempotency record ensures that there is one object.
type Lease struct {
	Holder       uint64 `cbor:"1,keyasint"`
	RenewalCount int    `cbor:"2,keyasint"`
	IsActive     bool   `cbor:"3,keyasint,omitempty"`
}

// waitForLease returns nil once the upload is complete, or its lease is released or has timed out. After a renewal it
// returns ErrCompleting if shouldStopWaiting.
func (u *Upload) waitForLease(ctx context.Context, shouldStopWaiting func() bool) error {
	observed, observedAt := u.Lease, time.Now()
	for u.ObjectID == "" && u.Lease.IsActive && time.Since(observedAt) < leaseTimeout {
		wakeup.Sleep(ctx, leasePollInterval)
		if err := cmp.Or(ctx.Err(), u.objects.Link.CheckLink()); err != nil {
			return err
		}
		if err := u.reloadState(ctx); err != nil {
			return err
		}
		if u.Lease != observed {
			if observed, observedAt = u.Lease, time.Now(); u.Lease.IsActive && shouldStopWaiting() {
				return ErrCompleting
			}
		}
	}
	return nil
}

// acquireLease returns nil once the request holds the lease, or the upload is complete.
func (u *Upload) acquireLease(ctx context.Context, shouldStopWaiting func() bool) error {
	for holder := rand.Uint64() | 1; u.Lease.Holder != holder; {
		if err := u.waitForLease(ctx, shouldStopWaiting); err != nil || u.ObjectID != "" {
			return err
		}
		observed := u.Lease
		err := u.updateState(ctx, func(state *State) error {
			if state.Lease == observed && state.ObjectID == "" {
				state.Lease = Lease{Holder: holder, RenewalCount: observed.RenewalCount + 1, IsActive: true}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// leaseRenewer keeps the lease that a request has acquired. The request must not use its register until stopRenewals.
type leaseRenewer struct {
	holder uint64
	// ctx ends with ErrNotFound after a termination, and with ErrCompleting once another request has taken over.
	ctx      context.Context
	cancel   context.CancelCauseFunc
	renewing sync.WaitGroup

	mutex     sync.Mutex
	upload    Upload
	renewedAt time.Time
}

func (u *Upload) startRenewals(ctx context.Context) *leaseRenewer {
	r := &leaseRenewer{holder: u.Lease.Holder, upload: *u}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	r.renewing.Go(func() {
		defer panics.Recover("request", nil)
		for wakeup.Sleep(r.ctx, renewalInterval); r.ctx.Err() == nil; wakeup.Sleep(r.ctx, renewalInterval) {
			_ = r.renewLease(false) // the copy outlasts a short outage of the register
		}
	})
	return r
}

// stopRenewals may be repeated.
func (r *leaseRenewer) stopRenewals() {
	r.cancel(nil)
	r.renewing.Wait()
}

// renewLease also sets State.IsCompleting if isCompleting.
func (r *leaseRenewer) renewLease(isCompleting bool) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	startedAt := time.Now()
	err := r.upload.updateState(r.ctx, func(state *State) error {
		// A gateway of cluster version 2 drops the lease whenever it changes the state.
		if state.ObjectID != "" || state.Lease.IsActive && state.Lease.Holder != r.holder {
			return ErrCompleting
		}
		state.Lease = Lease{Holder: r.holder, RenewalCount: state.Lease.RenewalCount + 1, IsActive: true}
		state.IsCompleting = state.IsCompleting || isCompleting
		return nil
	})
	if err == nil {
		r.renewedAt = startedAt
	} else if errors.Is(err, ErrNotFound) || errors.Is(err, ErrCompleting) {
		r.cancel(err)
	}
	return err
}

// isTerminated asks the register only if the lease may have timed out, which lets a termination pass State.IsCompleting.
func (r *leaseRenewer) isTerminated() bool {
	r.mutex.Lock()
	isOverdue := time.Since(r.renewedAt) >= leaseTimeout/2
	r.mutex.Unlock()
	if isOverdue {
		_ = r.renewLease(false) // without an answer the object stays
	}
	return errors.Is(context.Cause(r.ctx), ErrNotFound)
}

// releaseLease lets the next request complete or terminate the upload at once.
func (u *Upload) releaseLease(ctx context.Context) error {
	holder := u.Lease.Holder
	return u.updateState(ctx, func(state *State) error {
		state.Lease.IsActive = state.Lease.IsActive && state.Lease.Holder != holder
		return nil
	})
}
