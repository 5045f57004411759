package socket

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// stateQuery is pooled, because the callback of RawConn.Control and its variables would be allocated otherwise.
type stateQuery struct {
	// request is an ioctl that fills count, or zero for TCP_INFO.
	request uintptr
	count   int32
	info    unix.TCPInfo
	run     func(descriptor uintptr)
}

var stateQueries = sync.Pool{New: func() any {
	query := &stateQuery{}
	query.run = func(descriptor uintptr) {
		if query.request != 0 {
			_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, descriptor, query.request, uintptr(unsafe.Pointer(&query.count)))
			return
		}
		length := uint32(unix.SizeofTCPInfo)
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&query.info)), uintptr(unsafe.Pointer(&length)), 0)
	}
	return query
}}

// getQueueLength returns the result of SIOCINQ, SIOCOUTQ or SIOCOUTQNSD, or zero if the socket is closed.
func (c *Conn) getQueueLength(request uintptr) int {
	query := stateQueries.Get().(*stateQuery)
	defer stateQueries.Put(query)
	query.request, query.count = request, 0
	_ = c.raw.Control(query.run)
	return int(query.count)
}

func (c *Conn) getTCPInfo() unix.TCPInfo {
	query := stateQueries.Get().(*stateQuery)
	defer stateQueries.Put(query)
	query.request, query.info = 0, unix.TCPInfo{}
	if c.raw.Control(query.run) != nil {
		query.info.State = unix.BPF_TCP_CLOSE // this process has closed the socket
	}
	return query.info
}

// HasInput reports whether bytes are waiting to be read, whatever the deadline.
func (c *Conn) HasInput() bool {
	if c.emulated != nil {
		return c.emulated.HasInput()
	}
	return c.getQueueLength(unix.SIOCINQ) > 0
}

// IsWritable reports whether the kernel would take a packet's worth of bytes at once. It is false for a connection in memory,
// and while a wrapper of the descriptor blocks writes.
func (c *Conn) IsWritable() (isWritable bool) {
	if wrapper, canBlock := c.raw.(interface{ IsWriteBlocked() bool }); canBlock && wrapper.IsWriteBlocked() {
		return false
	}
	_ = c.raw.Control(func(descriptor uintptr) {
		var timeout unix.Timespec
		request := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLOUT}
		_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		isWritable = request.Revents == unix.POLLOUT
	})
	return isWritable
}

// SetUnacknowledgedTimeout makes the kernel end the connection once written bytes have been unacknowledged for timeout.
func (c *Conn) SetUnacknowledgedTimeout(timeout time.Duration) {
	if c.emulated != nil {
		c.emulated.SetUnacknowledgedTimeout(timeout)
		return
	}
	_ = c.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}

// PeerState is what the other end of a connection has done.
type PeerState uint8

// The states of a peer.
const (
	PeerConnected PeerState = iota
	// PeerFinished means that the peer sends no more. It may still receive.
	PeerFinished
	// PeerReset means that nothing can be sent to the peer.
	PeerReset
)

// State is the kernel's view of a connection.
type State struct {
	Peer PeerState
	// InputAge is the time since data last arrived, to within a kernel tick.
	InputAge time.Duration
	// ReceivedBytes counts all input, whether or not it has been read.
	ReceivedBytes int64
}

// GetState may be called by any goroutine.
func (c *Conn) GetState() State {
	if c.emulated != nil {
		return c.emulated.GetState()
	}
	info := c.getTCPInfo()
	state := State{InputAge: time.Duration(info.Last_data_recv) * time.Millisecond, ReceivedBytes: int64(info.Bytes_received)}
	switch info.State {
	case unix.BPF_TCP_CLOSE_WAIT:
		state.Peer = PeerFinished
	case unix.BPF_TCP_CLOSE:
		state.Peer = PeerReset
	}
	return state
}

// CountUnacknowledged returns the number of written bytes that the kernel still holds. Any goroutine may call it.
func (c *Conn) CountUnacknowledged() int { return c.countOutput(unix.SIOCOUTQ) }

// CountUnsent returns how many of those bytes the kernel has never sent.
func (c *Conn) CountUnsent() int { return c.countOutput(unix.SIOCOUTQNSD) }

func (c *Conn) countOutput(request uintptr) int {
	count := c.getQueueLength(request)
	if count > 0 && c.getTCPInfo().State == unix.BPF_TCP_CLOSE {
		return 0 // a reset frees the queue, but leaves its length
	}
	return count
}
