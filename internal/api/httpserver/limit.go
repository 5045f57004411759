package httpserver

import (
	"errors"
	"net"
	"time"
)

// A connection holds one of MaxConnections slots. While none is free, new connections take a slot of the reserve, so that
// the accept queue keeps moving. There a health check is answered, and any other request waits for a regular slot.
const (
	reserveDivisor  = 8
	minReserveSlots = 16
	// minIdleTime protects the connection of a client that is about to send a request.
	minIdleTime      = 500 * time.Millisecond
	evictionInterval = 100 * time.Millisecond
	// imageSlotWaitDivisor lets a refusal precede the balancers' timeout of 0.5 s, which has no retry budget.
	imageSlotWaitDivisor = 4
	// evictionSampleSize bounds the connections that one eviction examines.
	evictionSampleSize = 2048
	// Beyond maxProtectedSilentCount connections without input, the oldest gives up its slot at any age.
	maxProtectedSilentCount = 64
)

// ErrTooManyConnections is a cause for Options.HandleMalformed.
var ErrTooManyConnections = errors.New("all connection slots have a request in progress")

func (l *listener) getTimestamp() int64 { return int64(time.Since(l.startedAt)) }

// addConn waits for a slot of either kind.
func (l *listener) addConn(conn *Conn) error {
	select {
	case l.slots <- struct{}{}:
		conn.hasRegularSlot = true
	default:
		if silent := l.detachSilentConn(); silent != nil {
			_ = silent.socket.Close()
			conn.hasRegularSlot = true
			break
		}
		conn.arrivedAt = time.Now().Add(-conn.socket.GetState().InputAge)
		if !l.acquireSlot(l.reserve, nil) {
			return net.ErrClosed
		}
		l.fullAt = time.Now()
	}
	conn.readyAt = l.fullAt
	conn.idleSince.Store(l.getTimestamp())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.open[conn] = l.reserve; conn.hasRegularSlot {
		l.open[conn], conn.silentElement = l.slots, l.silent.PushBack(conn)
	}
	return nil
}

// detachSilentConn returns the oldest holder of a regular slot that has sent nothing, or nil. The caller owns its slot.
func (l *listener) detachSilentConn() *Conn {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.silent.Len() > 0 {
		oldest := l.silent.Front().Value.(*Conn)
		if l.silent.Len() <= maxProtectedSilentCount && oldest.idleSince.Load() > l.getTimestamp()-int64(minIdleTime) {
			break
		}
		if l.removeSilentLocked(oldest); oldest.processedBytes.Load() == 0 && !oldest.hasUnprocessedInput() {
			delete(l.open, oldest)
			return oldest
		}
	}
	return nil
}

// recordFirstInput ends the time in which conn counts as silent.
func (l *listener) recordFirstInput(conn *Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.removeSilentLocked(conn)
}

func (l *listener) removeSilentLocked(conn *Conn) {
	if conn != nil && conn.silentElement != nil {
		l.silent.Remove(conn.silentElement)
		conn.silentElement = nil
	}
}

// promoteConn exchanges a slot of the reserve for a regular one, until MaxSlotWait after the connection's arrival.
func (l *listener) promoteConn(conn *Conn, path []byte) error {
	l.waitingCount.Add(1)
	defer l.waitingCount.Add(-1)
	var expired <-chan time.Time
	if maxWait := l.options.MaxSlotWait; maxWait > 0 {
		if l.options.IsImagePath != nil && (conn.request.Header.IsGet() || conn.request.Header.IsHead()) && l.options.IsImagePath(path) {
			maxWait /= imageSlotWaitDivisor
		}
		expired = time.After(maxWait - time.Since(conn.arrivedAt))
	}
	if !l.acquireSlot(l.slots, expired) {
		return ErrTooManyConnections
	}
	l.removeConn(conn)
	conn.hasRegularSlot, conn.readyAt = true, time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.open[conn] = l.slots
	return nil
}

// acquireSlot takes a free one of slots, or that of an idle connection.
func (l *listener) acquireSlot(slots chan struct{}, expired <-chan time.Time) bool {
	for {
		select {
		case slots <- struct{}{}:
			return true
		default:
		}
		if idle := l.detachIdleConn(slots); idle != nil {
			_ = idle.socket.Close()
			return true
		}
		select {
		case slots <- struct{}{}:
			return true
		case <-time.After(evictionInterval):
		case <-expired:
			return false
		case <-l.stopped:
			return false
		}
	}
}

// detachIdleConn returns the holder of slots that has been idle for longest, or nil. The caller owns its slot.
func (l *listener) detachIdleConn(slots chan struct{}) (oldest *Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	oldestSince, examinedCount := l.getTimestamp()-int64(minIdleTime), 0
	for conn, held := range l.open {
		if since := conn.idleSince.Load(); held == slots && since != 0 && since < oldestSince &&
			!conn.hasUnprocessedInput() && conn.socket.CountUnsent() == 0 && conn.idleSince.Load() == since {
			oldest, oldestSince = conn, since
		}
		if examinedCount++; examinedCount == evictionSampleSize {
			break
		}
	}
	delete(l.open, oldest)
	l.removeSilentLocked(oldest)
	return oldest
}
