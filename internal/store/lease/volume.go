// Package lease keeps a store's tombstones current, and tells a reader whether a needle may be served.
//
// A lease on a volume attests that the store has every tombstone that was acknowledged before the lease began.
// It begins when a granted RenewLease request was first sent and lasts protocol.LeaseDuration, so a store never serves
// a needle that was deleted longer ago than that. The protocol is a state machine without I/O (machine.go), which
// Client drives. Readers see its results through Volume, without locks. The machine also decides what each disk saves
// (tracker.go), and finds the tombstones that a restored directory lacks (unreported.go).
package lease

import (
	"sync/atomic"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/sys/clock"
)

// Volume holds the tombstones and the lease of one volume. Its exported methods neither lock nor allocate.
type Volume struct {
	id         cluster.VolumeID
	acquiredAt clock.Instant
	tombstones tombstoneSet
	// expiry is a clock.Instant, and is nil before the first lease. All volumes that a session covers share
	// it, so the cost of a renewal does not depend on their number.
	expiry atomic.Pointer[atomic.Int64]

	// The remaining fields belong to the machine.

	referenceCount int
	// cursors has one entry per site, so that a return to a directory does not fetch its tombstones again.
	cursors [2]metadata.Cursor
	// subscribedIn is the last session to which a subscription was sent.
	subscribedIn *session
}

// IsDeleted reports whether the needle has a tombstone. A true result is final and needs no lease.
func (v *Volume) IsDeleted(sequence cluster.Sequence) bool { return v.tombstones.contains(sequence) }

// CheckNeedle returns nil if the needle may be served at now, and otherwise errcode.ErrDeleted or errcode.ErrNoLease.
func (v *Volume) CheckNeedle(sequence cluster.Sequence, now clock.Instant) error {
	// The machine adds tombstones before it extends the lease, so they must be read in the opposite order.
	isLeased := v.isLeased(now)
	switch {
	case v.IsDeleted(sequence):
		return errcode.ErrDeleted
	case !isLeased:
		return errcode.ErrNoLease
	}
	return nil
}

func (v *Volume) isLeased(now clock.Instant) bool {
	expiry := v.expiry.Load()
	return expiry != nil && now < clock.Instant(expiry.Load())
}
