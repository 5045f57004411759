package socket

import (
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// pipeSize takes an image at once. All pipes of an unprivileged user share 64 MiB by default.
	pipeSize = 256 << 10
	// maxSplicedPieces is the longest vector for which the kernel allocates nothing. That many chunks overfill a pipe.
	maxSplicedPieces = 8
	// pinnedBytesPerPipe is what one send can keep alive: a send buffer of 4 MiB, rounded out to huge pages.
	pinnedBytesPerPipe = 8 << 20
	maxPipeCount       = 32
	// maxPipeAttempts bounds the pipes that one send examines before it copies instead.
	maxPipeAttempts = 4
)

// pipe carries page references from vmsplice to splice. Its descriptors are opened at its first use.
type pipe struct {
	descriptors [2]int
	isOpen      bool
	// lastUser may still reference the pages that it got from this pipe.
	lastUser *Conn
}

func (p *pipe) open() bool {
	if p.isOpen {
		return true
	}
	if p.isOpen = unix.Pipe2(p.descriptors[:], unix.O_NONBLOCK|unix.O_CLOEXEC) == nil; p.isOpen {
		if _, err := unix.FcntlInt(uintptr(p.descriptors[1]), unix.F_SETPIPE_SZ, pipeSize); err != nil {
			p.close()
		}
	}
	return p.isOpen
}

func (p *pipe) close() {
	if p.isOpen {
		_, _ = unix.Close(p.descriptors[0]), unix.Close(p.descriptors[1])
		p.isOpen = false
	}
}

// PipePool limits zero-copy sends. A few unacknowledged bytes keep a whole huge page alive after its owner has
// discarded it, so a pipe is not used again until its last user's output is acknowledged. See journal/zero-copy.md.
type PipePool struct {
	// free is ordered by the time of the last use.
	free chan *pipe
}

// IsSpliceAllowed is false under a seccomp filter that refuses vmsplice, as those of some container runtimes do.
func IsSpliceAllowed() bool {
	_, err := unix.Vmsplice(-1, nil, 0)
	return err == nil || err == unix.EBADF
}

// NewPipePool returns a pool whose sends keep about memoryLimit bytes alive at most.
func NewPipePool(memoryLimit int64) *PipePool {
	count := min(memoryLimit/pinnedBytesPerPipe, maxPipeCount)
	if !IsSpliceAllowed() {
		count = 0
	}
	pool := &PipePool{free: make(chan *pipe, count)}
	for range count {
		pool.free <- &pipe{}
	}
	return pool
}

// Close must follow the last EndZeroCopy.
func (p *PipePool) Close() {
	for range len(p.free) {
		(<-p.free).close()
	}
}

// takePipe returns nil if it finds no usable pipe.
func (p *PipePool) takePipe() *pipe {
	for range maxPipeAttempts {
		select {
		case candidate := <-p.free:
			if (candidate.lastUser == nil || candidate.lastUser.CountUnacknowledged() == 0) && candidate.open() {
				return candidate
			}
			p.free <- candidate
		default:
			return nil
		}
	}
	return nil
}

// zeroCopy is the part of a Conn that splices.
type zeroCopy struct {
	pool *PipePool
	pipe *pipe
	// Of the bytes to write next, the first copiedLength are copied, and then pipedLength are already in the pipe.
	copiedLength, pipedLength int
	hasSpliced                atomic.Bool
	isChecked, isSupported    bool
}

// SupportsZeroCopy reports whether a splice is likely to cost less than a copy. It does not under BBR, which paces
// a fast sender with one timer per 64 KiB. A copy is slow enough not to need them.
func (c *Conn) SupportsZeroCopy() bool {
	if !c.isChecked {
		c.isChecked = true
		_ = c.raw.Control(func(descriptor uintptr) {
			name, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			c.isSupported = err == nil && !strings.HasPrefix(name, "bbr")
		})
	}
	return c.isSupported
}

// BeginZeroCopy makes the writes until EndZeroCopy pass references to their pages, which must never be modified
// again. The first piece is copied if headerLength, its length, is not zero. A partial write must be continued with
// its remaining bytes, or the connection be closed. It returns false, and changes nothing, if pool has no pipe.
func (c *Conn) BeginZeroCopy(pool *PipePool, headerLength int) bool {
	if c.pipe = pool.takePipe(); c.pipe == nil {
		return false
	}
	c.pool, c.pipe.lastUser, c.copiedLength = pool, c, headerLength
	c.hasSpliced.Store(true)
	return true
}

// EndZeroCopy must follow each successful BeginZeroCopy.
func (c *Conn) EndZeroCopy() {
	if c.pipedLength > 0 {
		c.pipe.close() // its bytes must not reach another connection
	}
	c.pool.free <- c.pipe
	c.pipe, c.pipedLength = nil, 0
}

// HasSpliced reports whether BeginZeroCopy has ever succeeded.
func (c *Conn) HasSpliced() bool { return c.hasSpliced.Load() }

// spliceOnce moves a prefix of unsent into the socket.
func (c *Conn) spliceOnce(descriptor uintptr) (int, syscall.Errno) {
	if c.copiedLength > 0 {
		count, errno := sendVector(descriptor, c.unsent[:1], unix.MSG_MORE)
		if errno == 0 {
			c.copiedLength -= count
		}
		return count, errno
	}
	if c.pipedLength == 0 {
		count, _, errno := unix.RawSyscall6(unix.SYS_VMSPLICE, uintptr(c.pipe.descriptors[1]), uintptr(unsafe.Pointer(&c.unsent[0])),
			uintptr(min(len(c.unsent), maxSplicedPieces)), unix.SPLICE_F_NONBLOCK, 0, 0)
		if errno != 0 {
			return 0, errno
		}
		c.pipedLength = int(count)
	}
	flags := uintptr(unix.SPLICE_F_NONBLOCK)
	if exceedsLength(c.unsent, c.pipedLength) {
		flags |= unix.SPLICE_F_MORE
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_SPLICE, uintptr(c.pipe.descriptors[0]), 0, descriptor, 0, uintptr(c.pipedLength), flags)
	if errno == 0 {
		c.pipedLength -= int(count)
	}
	return int(count), errno
}

func exceedsLength(vector []unix.Iovec, length int) bool {
	for _, entry := range vector {
		if length -= int(entry.Len); length < 0 {
			return true
		}
	}
	return false
}

// DisableLoopbackPacing selects Reno, which every user may, for the connections of a listener on a loopback address.
// They cross no network, so the pacing of a default such as BBR only costs timers. An accepted socket would keep it.
func DisableLoopbackPacing(listener net.Listener) {
	tcp, isTCP := listener.(*net.TCPListener)
	if !isTCP || !tcp.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		})
	}
}
