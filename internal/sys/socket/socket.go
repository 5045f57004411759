// Package socket reads and writes TCP connections without involving the Go scheduler.
//
// The standard library announces every read and write as a system call that may block. In a process that was
// idle, that wakes the runtime's monitor thread, which then polls every 20 µs and hands the processor to another
// thread during any longer write. These sockets never block, so the announcement is pure cost: a sixth of a
// node's CPU time in a virtual machine. See journal/decisions/system/wake-ups.md.
package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxVectorLength is Linux's IOV_MAX.
const maxVectorLength = 1024

// Conn is a TCP connection with deadlines as in net.Conn. One goroutine may read while another writes.
// Neither allocates.
type Conn struct {
	net.Conn
	raw syscall.RawConn
	// emulated is nil for a socket of the kernel.
	emulated Emulated

	// The callbacks are bound once, and take their arguments from the fields beside them.
	tryRead     func(descriptor uintptr) bool
	destination []byte
	readCount   int
	readErrno   syscall.Errno

	tryWrite   func(descriptor uintptr) bool
	vector     []unix.Iovec
	unsent     []unix.Iovec
	writeCount int
	writeErrno syscall.Errno
	mayWait    bool
}

// Emulated is a connection in memory that answers the queries of Conn in place of the kernel.
type Emulated interface {
	HasInput() bool
	GetState() State
	GetSendState() SendState
	SetUnacknowledgedTimeout(timeout time.Duration)
}

// Wrap takes over conn. If conn has no descriptor, Conn uses its methods.
func Wrap(conn net.Conn) *Conn {
	c := &Conn{Conn: conn, raw: noDescriptor{}}
	if socket, hasDescriptor := conn.(syscall.Conn); hasDescriptor {
		c.raw, _ = socket.SyscallConn() // fails only for a nil connection
	}
	c.emulated, _ = conn.(Emulated)
	c.tryRead, c.tryWrite = c.readOnce, c.writeVector
	return c
}

// noDescriptor is the RawConn of a connection in memory. Only Control is ever called.
type noDescriptor struct{ syscall.RawConn }

func (noDescriptor) Control(func(uintptr)) error { return errors.ErrUnsupported }

func (c *Conn) Read(destination []byte) (int, error) {
	if _, isInMemory := c.raw.(noDescriptor); isInMemory {
		return c.Conn.Read(destination)
	}
	if len(destination) == 0 {
		return 0, nil
	}
	c.destination = destination
	err := c.raw.Read(c.tryRead)
	c.destination = nil
	switch {
	case err != nil:
		return 0, err
	case c.readErrno != 0:
		return 0, c.wrapErrno("read", c.readErrno)
	case c.readCount == 0:
		return 0, io.EOF
	}
	return c.readCount, nil
}

// readOnce returns false to wait until the socket is readable.
func (c *Conn) readOnce(descriptor uintptr) bool {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(&c.destination[0])), uintptr(len(c.destination)), 0, 0, 0)
	c.readCount, c.readErrno = int(count), errno
	return errno != unix.EAGAIN
}

func (c *Conn) Write(source []byte) (int, error) { return c.WritePieces([][]byte{source}) }

// WritePieces writes all of pieces in order, and returns the number of bytes written.
func (c *Conn) WritePieces(pieces [][]byte) (int, error) { return c.writePieces(pieces, true) }

// TryWritePieces writes as much of pieces as the socket takes at once.
func (c *Conn) TryWritePieces(pieces [][]byte) (int, error) { return c.writePieces(pieces, false) }

func (c *Conn) writePieces(pieces [][]byte, mayWait bool) (int, error) {
	if _, isInMemory := c.raw.(noDescriptor); isInMemory {
		return c.Conn.Write(slices.Concat(pieces...))
	}
	c.vector = c.vector[:0]
	for _, piece := range pieces {
		if len(piece) > 0 {
			entry := unix.Iovec{Base: &piece[0]}
			entry.SetLen(len(piece))
			c.vector = append(c.vector, entry)
		}
	}
	c.unsent, c.writeCount, c.writeErrno, c.mayWait = c.vector, 0, 0, mayWait
	err := c.raw.Write(c.tryWrite)
	clear(c.vector)
	if err == nil && c.writeErrno != 0 {
		err = c.wrapErrno("write", c.writeErrno)
	}
	return c.writeCount, err
}

// writeVector returns false to wait until the socket is writable.
func (c *Conn) writeVector(descriptor uintptr) bool {
	for len(c.unsent) > 0 {
		count, errno := sendVector(descriptor, c.unsent)
		if errno == unix.EAGAIN {
			return !c.mayWait
		}
		if errno != 0 {
			c.writeErrno = errno
			return true
		}
		c.writeCount += count
		c.discardSent(count)
	}
	return true
}

func sendVector(descriptor uintptr, vector []unix.Iovec) (int, syscall.Errno) {
	message := unix.Msghdr{Iov: &vector[0]}
	message.SetIovlen(min(len(vector), maxVectorLength))
	count, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL)
	return int(count), errno
}

func (c *Conn) discardSent(count int) {
	for len(c.unsent) > 0 && count >= int(c.unsent[0].Len) {
		count -= int(c.unsent[0].Len)
		c.unsent = c.unsent[1:]
	}
	if count > 0 {
		first := &c.unsent[0]
		first.Base = (*byte)(unsafe.Add(unsafe.Pointer(first.Base), count))
		first.SetLen(int(first.Len) - count)
	}
}

func (c *Conn) wrapErrno(operation string, errno syscall.Errno) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(operation, errno)}
}
