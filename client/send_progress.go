package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// gatewayBufferMiB of an upload may still have to cross the link while its gateway is silent.
const gatewayBufferMiB = 48

// mayBeReplicating allows a gateway that answers a health check one StallTimeout for each MiB that it may have buffered.
func (c *Client) mayBeReplicating(gateway gateway, uploadSize int64, idleTime time.Duration) bool {
	bufferedMiB := int64(gatewayBufferMiB)
	if uploadSize >= 0 {
		bufferedMiB = min(uploadSize>>20, gatewayBufferMiB)
	}
	if int64(idleTime/c.options.StallTimeout) >= bufferedMiB {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*probeTimeout)
	defer cancel()
	response, err := c.sendRequest(ctx, gateway, request{method: http.MethodGet, path: "/healthz", isAnonymous: true})
	if err == nil {
		response.Body.Close()
	}
	return err == nil
}

// startUploadTimer returns a timer that calls abort when it expires, and the context for its request. While the kernel
// is still delivering the bytes that it has buffered, which takes long on a slow uplink, the timer postpones itself.
// It also does if the peer acknowledges segments and mayWait accepts the time for which the socket has been idle.
func startUploadTimer(ctx context.Context, timeout time.Duration, mayWait func(idleTime time.Duration) bool, abort func()) (context.Context, stallTimer) {
	var mutex sync.Mutex // guards socket and timer
	var socket *net.TCPConn
	var timer *time.Timer
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(timeout, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if socket != nil && ctx.Err() == nil {
			if idleTime, isUnanswered, isKnown := getSendIdleTime(socket); isKnown && idleTime < timeout {
				timer.Reset(timeout - idleTime)
				return
			} else if isKnown && !isUnanswered && mayWait(idleTime) {
				timer.Reset(timeout)
				return
			}
		}
		abort()
	})
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		mutex.Lock()
		defer mutex.Unlock()
		socket = getExclusiveSocket(info.Conn)
	}}), stallTimer{timer, timeout}
}

// getExclusiveSocket returns nil for an HTTP/2 connection, whose traffic may belong to other requests.
func getExclusiveSocket(connection net.Conn) *net.TCPConn {
	if secure, isTLS := connection.(*tls.Conn); isTLS && secure.ConnectionState().NegotiatedProtocol != "h2" {
		connection = secure.NetConn()
	}
	socket, _ := connection.(*net.TCPConn)
	return socket
}

// getSendIdleTime returns how long the kernel has either sent no data or received no acknowledgement.
// isUnanswered tells a lost connection from backpressure, under which the peer acknowledges retransmissions and probes.
func getSendIdleTime(connection *net.TCPConn) (idleTime time.Duration, isUnanswered, isKnown bool) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0, false, false
	}
	_ = raw.Control(func(descriptor uintptr) { // fails only for a closed connection
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			idleTime, isKnown = time.Duration(max(info.Last_data_sent, info.Last_ack_recv))*time.Millisecond, true
			isUnanswered = (info.Unacked > 0 && info.Last_data_sent < info.Last_ack_recv) || info.Probes > 1
		}
	})
	return idleTime, isUnanswered, isKnown
}
