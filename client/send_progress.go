package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// startUploadTimer returns a timer that calls abort when it expires, and the context for its request. While the kernel
// is still delivering the bytes that it has buffered, which takes long on a slow uplink, the timer postpones itself.
func startUploadTimer(ctx context.Context, timeout time.Duration, abort func()) (context.Context, stallTimer) {
	var mutex sync.Mutex // guards socket and timer
	var socket *net.TCPConn
	var timer *time.Timer
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(timeout, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if socket != nil && ctx.Err() == nil {
			if idleTime, isKnown := getSendIdleTime(socket); isKnown && idleTime < timeout {
				timer.Reset(timeout - idleTime)
				return
			}
		}
		abort()
	})
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		// The traffic of an HTTP/2 connection may belong to other requests.
		if secure, isTLS := info.Conn.(*tls.Conn); isTLS && secure.ConnectionState().NegotiatedProtocol != "h2" {
			info.Conn = secure.NetConn()
		}
		if paced, isPaced := info.Conn.(*pacedConn); isPaced {
			info.Conn = paced.Conn
		}
		mutex.Lock()
		defer mutex.Unlock()
		socket, _ = info.Conn.(*net.TCPConn)
	}}), stallTimer{timer, timeout}
}

// getSendIdleTime returns how long the kernel has either sent no data or received no acknowledgement.
func getSendIdleTime(connection *net.TCPConn) (idleTime time.Duration, isKnown bool) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0, false
	}
	_ = raw.Control(func(descriptor uintptr) { // fails only for a closed connection
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			idleTime, isKnown = time.Duration(max(info.Last_data_sent, info.Last_ack_recv))*time.Millisecond, true
		}
	})
	return idleTime, isKnown
}
