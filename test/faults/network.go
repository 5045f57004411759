package faults

import (
	"context"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/transport/rpc"
)

// PollInterval bounds the time until a blocked connection notices the end of its fault.
const PollInterval = 50 * time.Millisecond

// dialWithFaults subjects a connection to the plan. A blocked direction stalls silently.
func dialWithFaults(ctx context.Context, target rpc.DialTarget) (net.Conn, error) {
	connection, err := rpc.DialTCP(ctx, target)
	if err != nil {
		return nil, err
	}
	return &faultySocket{Conn: connection, address: target.PeerAddress}, nil
}

type faultySocket struct {
	net.Conn
	address  string
	isClosed atomic.Bool
	deadline atomic.Pointer[time.Time]
}

func (s *faultySocket) isSendBlocked() bool {
	return slices.Contains(getPlan().BlockedSends, s.address)
}
func (s *faultySocket) isReceiveBlocked() bool {
	return slices.Contains(getPlan().BlockedReceives, s.address)
}

func (s *faultySocket) waitUntilUnblocked(isBlocked func() bool) error {
	for ; !s.isClosed.Load(); time.Sleep(PollInterval / 5) {
		if !isBlocked() {
			return nil
		}
		if deadline := s.deadline.Load(); deadline != nil && !deadline.IsZero() && time.Now().After(*deadline) {
			return os.ErrDeadlineExceeded
		}
	}
	return net.ErrClosed
}

// delayReceive follows each read.
func (s *faultySocket) delayReceive() error {
	if plan := getPlan(); slices.Contains(plan.DelayedReceives, s.address) {
		time.Sleep(plan.ReceiveDelay)
	}
	return s.waitUntilUnblocked(s.isReceiveBlocked)
}

func (s *faultySocket) Read(destination []byte) (int, error) {
	byteCount, err := s.Conn.Read(destination)
	if waitErr := s.delayReceive(); waitErr != nil {
		return 0, waitErr
	}
	return byteCount, err
}

func (s *faultySocket) Write(source []byte) (int, error) {
	if err := s.waitUntilUnblocked(s.isSendBlocked); err != nil {
		return 0, err
	}
	return s.Conn.Write(source)
}

func (s *faultySocket) SetDeadline(deadline time.Time) error {
	s.deadline.Store(&deadline)
	return s.Conn.SetDeadline(deadline)
}

// Close interrupts reads and writes at once, but the peer learns of it only when sends are unblocked.
func (s *faultySocket) Close() error {
	if s.isClosed.Swap(true) {
		return net.ErrClosed
	}
	go func() {
		for s.isSendBlocked() {
			time.Sleep(PollInterval)
		}
		_ = s.Conn.Close()
	}()
	return s.Conn.SetDeadline(time.Unix(1, 0))
}

// SyscallConn keeps the faults in the path of callers that make their own system calls.
func (s *faultySocket) SyscallConn() (syscall.RawConn, error) {
	raw, err := s.Conn.(syscall.Conn).SyscallConn()
	return faultyRawSocket{raw, s}, err
}

type faultyRawSocket struct {
	syscall.RawConn
	socket *faultySocket
}

func (r faultyRawSocket) Read(read func(descriptor uintptr) bool) error {
	if err := r.RawConn.Read(read); err != nil {
		return err
	}
	return r.socket.delayReceive()
}

// IsWriteBlocked keeps callers from writing on their own goroutine. The kernel's buffer would never block such a write.
func (r faultyRawSocket) IsWriteBlocked() bool { return r.socket.isSendBlocked() }

func (r faultyRawSocket) Write(write func(descriptor uintptr) bool) error {
	if err := r.socket.waitUntilUnblocked(r.socket.isSendBlocked); err != nil {
		return err
	}
	return r.RawConn.Write(write)
}
