package socket

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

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

// LimitUnsentBytes bounds what the kernel buffers beyond the bytes in flight. A failure costs only memory.
func (c *Conn) LimitUnsentBytes(byteCount int) {
	_ = c.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
	})
}

// discardedInput only gives DiscardInput's calls their length. The kernel never writes to it.
var discardedInput [1 << 20]byte

// DiscardInput drops input without copying it, until it ends, fails or reaches the read deadline.
func (c *Conn) DiscardInput() {
	for count := 1; count > 0; {
		err := c.raw.Read(func(descriptor uintptr) bool {
			var err error
			count, _, err = unix.Recvfrom(int(descriptor), discardedInput[:], unix.MSG_TRUNC)
			return !errors.Is(err, unix.EAGAIN)
		})
		if err != nil {
			return
		}
	}
}
