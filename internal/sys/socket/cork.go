package socket

import "golang.org/x/sys/unix"

// CorkOutput holds a partial packet until the connection is closed, or for 200 ms. A failure only sends it sooner.
func (c *Conn) CorkOutput() {
	_ = c.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, 1)
	})
}
