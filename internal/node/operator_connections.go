package node

import (
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"github.com/mipic/haystore/internal/sys/machine"
)

// getConnectionLimit leaves descriptors free, without which a changed token file could not be read.
func getConnectionLimit() int {
	const descriptorDivisor, maxConnectionCount = 16, 4096
	return min(machine.GetDescriptorLimit()/descriptorDivisor, maxConnectionCount)
}

func limitConnections(listener net.Listener) net.Listener {
	recorder := &connectionRecorder{Listener: listener}
	return socketListener{netutil.LimitListener(recorder, getConnectionLimit()), recorder}
}

// minIdleTime spares a connection whose request the server has yet to read.
const minIdleTime = 250 * time.Millisecond

// connectionEvictor closes the longest idle connection at the limit, so that health checks are still accepted.
type connectionEvictor struct {
	limit int

	mutex sync.Mutex
	// idleSince is zero for a connection with a request in progress.
	idleSince        map[net.Conn]time.Time
	isCheckScheduled bool
}

func (e *connectionEvictor) recordState(conn net.Conn, state http.ConnState) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch state {
	case http.StateActive:
		e.idleSince[conn] = time.Time{}
	case http.StateClosed, http.StateHijacked:
		delete(e.idleSince, conn)
	case http.StateNew, http.StateIdle:
		e.idleSince[conn] = time.Now()
		e.evictLocked()
	}
}

// disableKeepAliveAtLimit frees the connections of clients that are never idle for minIdleTime, and fails no request.
func (e *connectionEvictor) disableKeepAliveAtLimit(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		e.mutex.Lock()
		isAtLimit := len(e.idleSince) >= e.limit
		e.mutex.Unlock()
		if isAtLimit {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}

func (e *connectionEvictor) evictLocked() {
	if len(e.idleSince) < e.limit || e.isCheckScheduled {
		return
	}
	var oldest net.Conn
	for conn, since := range e.idleSince {
		if !since.IsZero() && (oldest == nil || since.Before(e.idleSince[oldest])) {
			oldest = conn
		}
	}
	if oldest == nil {
		return
	}
	if delay := minIdleTime - time.Since(e.idleSince[oldest]); delay > 0 {
		e.isCheckScheduled = true
		time.AfterFunc(delay, func() {
			e.mutex.Lock()
			defer e.mutex.Unlock()
			e.isCheckScheduled = false
			e.evictLocked()
		})
		return
	}
	delete(e.idleSince, oldest)
	go oldest.Close() // TLS writes an alert first
}
