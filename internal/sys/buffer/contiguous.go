package buffer

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// minContiguousBytes takes at most two requests with ordinary pages.
	minContiguousBytes = 1 << 20
)

// contiguousLists is indexed by the number of huge pages, less one.
var contiguousLists [4]freeList

// GetContiguous is Get for large direct I/O. The kernel splits a transfer into requests of a few hundred physical
// segments: 6 MiB takes 12 requests with ordinary pages, and 2 with the huge pages that this asks for. Allocating a new
// buffer blocks the process's page faults for some milliseconds.
func GetContiguous(size int) Ref {
	pageCount := (size + hugePageBytes - 1) / hugePageBytes
	if size <= minContiguousBytes || pageCount > len(contiguousLists) {
		return Get(size)
	}
	return contiguousLists[pageCount-1].getBuffer(size, pageCount*hugePageBytes, allocateHugePages)
}

func allocateHugePages(capacity int) []byte {
	memory := make([]byte, capacity+hugePageBytes)
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(memory))) % hugePageBytes)
	memory = memory[start : start+capacity : start+capacity]
	// MADV_COLLAPSE needs a resident page in each range. Unlike MADV_HUGEPAGE, it has no effect on later uses of the
	// addresses. It fails before Linux 6.1 or without free huge pages, which costs only speed.
	for offset := 0; offset < capacity; offset += hugePageBytes {
		memory[offset] = 1
	}
	_ = unix.Madvise(memory, unix.MADV_COLLAPSE)
	return memory
}
