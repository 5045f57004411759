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

// Ref is a counted reference to bytes. The zero value is empty and valid. Bytes are read-only once a second
// reference exists, and must not be used after Release.
type Ref struct {
	Bytes []byte
	Owner Owner // nil for memory that the garbage collector manages
	// generation is that of a pooled block when Get returned it.
	generation uint32
}

// Retain returns an additional reference, which needs its own Release.
func (r Ref) Retain() Ref {
	if r.checkGeneration(); r.Owner != nil {
		r.Owner.Retain()
	}
	return r
}

// checkGeneration panics if the reference's block has been freed since, and so may belong to another user.
func (r Ref) checkGeneration() {
	if pooled, isPooled := r.Owner.(*block); isPooled && pooled.generation.Load() != r.generation {
		panic("buffer: reference is used after the last Release")
	}
}

// Release drops the reference. It panics if the buffer has no reference left.
func (r Ref) Release() {
	if r.checkGeneration(); r.Owner != nil {
		r.Owner.Release()
	}
}

// Slice narrows the reference to Bytes[start:end] without changing the count.
func (r Ref) Slice(start, end int) Ref {
	r.Bytes = r.Bytes[start:end]
	return r
}

// ReleaseAll drops a reference to each of refs, and returns the list emptied for reuse.
func ReleaseAll(refs []Ref) []Ref {
	for _, ref := range refs {
		ref.Release()
	}
	clear(refs)
	return refs[:0]
}
