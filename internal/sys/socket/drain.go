package socket

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// handshakeTime exceeds a round trip within a site.
const handshakeTime = time.Millisecond

// DrainListener closes listener once its accept queue, which a close would reset, is empty, or after timeout. Meanwhile it
// drops SYNs, whose senders have sent no request and can safely connect elsewhere.
func DrainListener(listener net.Listener, timeout time.Duration) {
	const flagsOffset, synFlag, wholePacket = 13, 0x02, 1<<32 - 1
	dropSYN := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: synFlag, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: wholePacket},
	}
	if socket, hasDescriptor := listener.(syscall.Conn); hasDescriptor {
		raw, _ := socket.SyscallConn() // fails only for a nil listener
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(dropSYN)), Filter: &dropSYN[0]})
		})
		for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
			if time.Sleep(handshakeTime); CountQueuedConnections(listener) == 0 {
				break
			}
		}
	}
	_ = listener.Close()
}
