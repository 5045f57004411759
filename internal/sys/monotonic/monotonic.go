// Package monotonic has an atomic integer that never decreases.
package monotonic

import "sync/atomic"

// Uint64 starts at zero.
type Uint64 struct{ value atomic.Uint64 }

// Load returns the highest value that RaiseTo was given.
func (u *Uint64) Load() uint64 { return u.value.Load() }

// RaiseTo stores value if it exceeds the current one, and reports whether it did.
func (u *Uint64) RaiseTo(value uint64) bool {
	for current := u.value.Load(); current < value; current = u.value.Load() {
		if u.value.CompareAndSwap(current, value) {
			return true
		}
	}
	return false
}
