package socket

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// initialWindowPackets is Linux's TCP_INIT_CWND.
const initialWindowPackets = 10

// SendState describes the congestion control of a connection.
type SendState struct {
	// WindowBytes can be sent in one round trip. It falls to IdleWindowBytes after IdleTimeout without a send.
	WindowBytes, IdleWindowBytes int
	IdleTimeout                  time.Duration
	// ReceiveWindowBytes is the peer's window, or zero before Linux 5.4.
	ReceiveWindowBytes int
	// LossCount is the number of retransmitted packets, without those that the peer reported as duplicates.
	LossCount int
	// IsBackingOff is set while the retransmission timer has expired twice in a row.
	IsBackingOff bool
	// InputAge is that of State.
	InputAge time.Duration
}

// GetSendState returns zeros if the socket is closed. Any goroutine may call it.
func (c *Conn) GetSendState() SendState {
	if c.emulated != nil {
		return c.emulated.GetSendState()
	}
	info := c.getTCPInfo()
	return SendState{
		WindowBytes:        int(info.Snd_cwnd) * int(info.Snd_mss),
		IdleWindowBytes:    min(int(info.Snd_cwnd), initialWindowPackets) * int(info.Snd_mss),
		IdleTimeout:        time.Duration(info.Rto) * time.Microsecond,
		ReceiveWindowBytes: int(info.Snd_wnd),
		LossCount:          int(info.Total_retrans) - int(info.Dsack_dups),
		IsBackingOff:       info.Backoff > 1,
		InputAge:           time.Duration(info.Last_data_recv) * time.Millisecond,
	}
}

// DisablePacing is a net.Dialer.Control that selects a congestion control which sends its whole window at once.
// It has to precede the connect, because the kernel keeps pacing a socket on which BBR has run.
func DisablePacing(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(descriptor uintptr) {
		// Every process may select Reno, but CUBIC only if it is the default or in tcp_allowed_congestion_control.
		if unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		}
	})
}

// fixedReceiveBufferBytes, which the kernel doubles, gives the buffer with which Linux starts every connection.
const fixedReceiveBufferBytes = 64 << 10

// FixReceiveWindow is a net.Dialer.Control that keeps the receive buffer from growing, so that the peer sends at most
// 128 KiB in a round trip.
func FixReceiveWindow(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, fixedReceiveBufferBytes)
	})
}
