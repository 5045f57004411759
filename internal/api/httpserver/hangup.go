package httpserver

import (
	"time"

	"github.com/mipic/haystore/internal/sys/socket"
)

const (
	// responsePrefix starts every response.
	responsePrefix = "HTTP/1."
	// probeTimeout bounds the wait for the client's reaction to a byte, which takes one round trip.
	probeTimeout = time.Second
)

// IsClientGone reports whether the client is certain not to receive the response, of which nothing may have been sent.
//
// A client that has closed its socket looks like one that has only shut down its output and still reads. The method
// tells them apart by sending a byte of the response ahead: the first kind answers it with a reset.
func (c *Conn) IsClientGone() bool {
	c.earlyMutex.Lock()
	defer c.earlyMutex.Unlock()
	state := c.socket.GetState().Peer
	// Unacknowledged bytes are a probe already. Without any, the write below cannot block.
	if state != socket.PeerFinished || c.sentPrefixLength == len(responsePrefix) || c.socket.CountUnacknowledged() > 0 {
		return state == socket.PeerReset
	}
	c.downloadAllowance = c.listener.options.Pace.newDownloadAllowance()
	if _, err := c.Conn.Write([]byte{responsePrefix[c.sentPrefixLength]}); err != nil {
		c.abort()
		return true
	}
	c.sentPrefixLength++
	for interval := 100 * time.Microsecond; interval < probeTimeout/2 && c.socket.CountUnacknowledged() > 0; interval *= 2 {
		time.Sleep(interval)
	}
	return c.socket.GetState().Peer == socket.PeerReset
}
