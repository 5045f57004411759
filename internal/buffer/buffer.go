// Package buffer provides pooled, reference-counted byte buffers, so that one copy of a needle can serve a
// socket, a disk and a cache at once.
package buffer

// Alignment is the memory alignment of a new buffer, which suits direct I/O.
const Alignment = 4096

// Owner counts the references to a region of memory.
type Owner interface {
	Retain()
	Release()
}

// PageSharer is an Owner whose pages the kernel may go on referencing after the last Release, as vmsplice does.
type PageSharer interface {
	// SharePages reports whether the owner guarantees never to write to the region's physical pages again.
	SharePages() bool
}

// Ref is a counted reference to bytes. The zero value is empty and valid. Bytes are read-only once a second
// reference exists, and must not be used after Release.
type Ref struct {
	Bytes []byte
	Owner Owner // nil for memory that the garbage collector manages
}

// Retain returns an additional reference, which needs its own Release.
func (r Ref) Retain() Ref {
	if r.Owner != nil {
		r.Owner.Retain()
	}
	return r
}

// Release drops the reference.
func (r Ref) Release() {
	if r.Owner != nil {
		r.Owner.Release()
	}
}

// SharePages reports whether the bytes may be spliced into a socket. Call it first, and splice before Release.
func (r Ref) SharePages() bool {
	sharer, isSharer := r.Owner.(PageSharer)
	return isSharer && sharer.SharePages()
}

// Slice narrows the reference to Bytes[start:end] without changing the count.
func (r Ref) Slice(start, end int) Ref { return Ref{Bytes: r.Bytes[start:end], Owner: r.Owner} }

// RetainAll adds a reference to each of refs, and returns refs.
func RetainAll(refs []Ref) []Ref {
	for _, ref := range refs {
		ref.Retain()
	}
	return refs
}

// ReleaseAll drops a reference to each of refs, and returns the list emptied for reuse.
func ReleaseAll(refs []Ref) []Ref {
	for _, ref := range refs {
		ref.Release()
	}
	clear(refs)
	return refs[:0]
}
