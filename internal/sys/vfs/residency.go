package vfs

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// trustedHitCount is the number of page-cache hits in a row after which a file's reads skip isResident.
const trustedHitCount = 64

// isResident reports whether the page cache has a whole range. Unlike a read with RWF_NOWAIT, which starts to fetch
// what is missing, it never reaches the disk. If the kernel cannot tell, the result is true.
func isResident(descriptor int, offset int64, length int) bool {
	pageSize := int64(os.Getpagesize())
	start := offset / pageSize * pageSize
	pageCount := (offset + int64(length) - start + pageSize - 1) / pageSize
	var status unix.Cachestat_t
	if unix.Cachestat(uint(descriptor), &unix.CachestatRange{Off: uint64(start), Len: uint64(pageCount * pageSize)}, &status, 0) == nil {
		return status.Cache >= uint64(pageCount)
	}
	return arePagesInCore(descriptor, start, int(pageCount))
}

// arePagesInCore is isResident for kernels before 6.5, and takes three system calls.
func arePagesInCore(descriptor int, start int64, pageCount int) bool {
	mapping, err := unix.Mmap(descriptor, start, pageCount*os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return true
	}
	defer func() { _ = unix.Munmap(mapping) }()
	flags := make([]byte, pageCount)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&flags[0])))
	return errno != 0 || !slices.ContainsFunc(flags, func(flag byte) bool { return flag&1 == 0 })
}
