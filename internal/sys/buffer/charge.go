package buffer

import "sync/atomic"

// chargedOwner holds one reference to a buffer for all of its own.
type chargedOwner struct {
	inner      Ref
	references atomic.Int32
	onRelease  func()
}

func (o *chargedOwner) Retain() { o.references.Add(1) }

func (o *chargedOwner) Release() {
	if o.references.Add(-1) == 0 {
		o.inner.Release()
		o.onRelease()
	}
}

// AddReleaseHook takes over r. onRelease runs once the result, and every reference retained from it, has been released.
func (r Ref) AddReleaseHook(onRelease func()) Ref {
	return Ref{Bytes: r.Bytes, Owner: &chargedOwner{inner: r, onRelease: onRelease}}.Retain()
}
