package faults

import (
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

// WrapSocket subjects a connection to the process at address to the plan. A blocked direction stalls silently.
func WrapSocket(socket net.Conn, address string) net.Conn {
	return &faultySocket{Conn: socket, address: address}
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

func (s *faultySocket) Read(destination []byte) (int, error) {
	byteCount, err := s.Conn.Read(destination)
	if waitErr := s.waitUntilUnblocked(s.isReceiveBlocked); waitErr != nil {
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
