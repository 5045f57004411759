package socket

import (
	"net"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// RawConn is an accepted connection that the runtime does not know, so that accepting and closing it take one system call
// each. No method blocks. Open, Refuse and Close end its use.
type RawConn int

// AcceptQueued passes up to maxCount connections of the accept queue to handle, and stops at any error. A listener
// without a descriptor has none.
func AcceptQueued(listener net.Listener, maxCount int, handle func(RawConn)) {
	socket, hasDescriptor := listener.(syscall.Conn)
	if !hasDescriptor {
		return
	}
	raw, _ := socket.SyscallConn() // fails only for a nil listener
	_ = raw.Control(func(descriptor uintptr) {
		for range maxCount {
			accepted, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, descriptor, 0, 0, unix.SOCK_CLOEXEC, 0, 0)
			if errno != 0 {
				return
			}
			handle(RawConn(accepted))
		}
	})
}

func (c RawConn) receiveInput(destination []byte, flags uintptr) []byte {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(c), uintptr(unsafe.Pointer(&destination[0])), uintptr(len(destination)), flags|unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return nil
	}
	return destination[:count]
}

// PeekInput returns the first bytes that have arrived, in destination, and leaves them unread.
func (c RawConn) PeekInput(destination []byte) []byte {
	return c.receiveInput(destination, unix.MSG_PEEK)
}

// HasPeerClosed reports whether the peer has reset the connection or shut down its output.
func (c RawConn) HasPeerClosed() bool {
	query, timeout := unix.PollFd{Fd: int32(c), Events: unix.POLLRDHUP}, unix.Timespec{}
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&query)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return query.Revents != 0
}

// GetPeerAddress returns the zero value after a reset.
func (c RawConn) GetPeerAddress() netip.Addr {
	switch peer, _ := unix.Getpeername(int(c)); address := peer.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrFrom4(address.Addr)
	case *unix.SockaddrInet6:
		return netip.AddrFrom16(address.Addr).Unmap()
	}
	return netip.Addr{}
}

// Open returns the connection as net.Listener.Accept would have.
func (c RawConn) Open() (net.Conn, error) {
	file := os.NewFile(uintptr(c), "connection")
	defer file.Close()
	return net.FileConn(file)
}

// Refuse sends response and closes the connection. It discards the input first, which would otherwise cause a reset.
func (c RawConn) Refuse(response []byte) {
	c.receiveInput(discardedInput[:], unix.MSG_TRUNC)
	_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, uintptr(c), uintptr(unsafe.Pointer(&response[0])), uintptr(len(response)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL|unix.MSG_MORE, 0, 0)
	c.Close()
}

// Close closes the connection.
func (c RawConn) Close() { _, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(c), 0, 0) }
