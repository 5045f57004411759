package socket

import (
	"net"
	"syscall"
)

// CountQueuedConnections returns the length of the kernel's accept queue, or zero if listener has no open descriptor.
func CountQueuedConnections(listener net.Listener) int {
	socket, hasDescriptor := listener.(syscall.Conn)
	if !hasDescriptor {
		return 0
	}
	raw, _ := socket.SyscallConn() // fails only for a nil listener
	// Linux reuses this field for a listening socket.
	return int((&Conn{raw: raw}).getTCPInfo().Unacked)
}
