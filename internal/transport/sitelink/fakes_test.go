package sitelink

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/socket"
)

const (
	testRoundTrip = 60 * time.Millisecond
	imageBytes    = 150_000
	clipBytes     = 4_000_000
)

// fakeLink is a Network in virtual time. A lost packet delays its write, and those behind it, by three round trips.
// A connection's window is always ten packets.
type fakeLink struct {
	t      *testing.T
	relays []*fakeRelay

	mutex      sync.Mutex
	random     *rand.Rand
	roundTrip  time.Duration
	lossShare  float64
	packetSize int
	// bytesPerSecond limits the direction to the relays, unless it is zero. A write is dropped beyond maxQueueDelay.
	bytesPerSecond       float64
	maxQueueDelay        time.Duration
	idleAt               time.Time
	sentBytes, dropCount int
	// callCount counts probes and dials.
	callCount int
	outage    error
}

type fakeRelay struct {
	*Receiver
	node cluster.Node
	// The link's mutex guards the rest.
	conns      []*fakeConn
	isDead     bool
	extraDelay time.Duration
	// isDelayInSocket makes extraDelay a wait for the CPU, which the relay's sockets show.
	isDelayInSocket bool
	freeBytes       int
	// dropsLargeWrites loses every write above 1,500 bytes, and so blocks its connection.
	dropsLargeWrites bool
}

func newFakeLink(t *testing.T, relayCount int) *fakeLink {
	l := &fakeLink{t: t, random: rand.New(rand.NewPCG(1, 2)), roundTrip: testRoundTrip, packetSize: packetBytes}
	for index := range relayCount {
		name := fmt.Sprint(index)
		relay := &fakeRelay{node: cluster.Node{Name: name, Endpoint: cluster.Endpoint{Address: name}}, freeBytes: math.MaxInt / 2}
		relay.Receiver = NewReceiver(func(sendStatus func([]byte, bool)) Handler {
			return &fakeHandler{link: l, relay: relay, sendStatus: sendStatus}
		}, slog.New(slog.DiscardHandler))
		l.relays = append(l.relays, relay)
	}
	return l
}

func (l *fakeLink) runLocked(task func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	task()
}

func (l *fakeLink) findRelay(endpoint cluster.Endpoint) *fakeRelay {
	return l.relays[slices.IndexFunc(l.relays, func(relay *fakeRelay) bool { return relay.node.Endpoint == endpoint })]
}

func (l *fakeLink) killRelay(relay *fakeRelay) {
	l.runLocked(func() {
		relay.isDead = true
		for _, conn := range relay.conns {
			_ = conn.Close()
		}
	})
}

func (l *fakeLink) CountSessions(ctx context.Context, endpoint cluster.Endpoint) (int, error) {
	relay := l.findRelay(endpoint)
	l.mutex.Lock()
	l.callCount++
	delay, isDead := l.roundTrip+relay.extraDelay, relay.isDead
	l.mutex.Unlock()
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-time.After(delay):
	}
	if isDead {
		return 0, errors.New("connection refused")
	}
	return relay.CountSessions(), nil
}

func (l *fakeLink) JoinSession(ctx context.Context, endpoint cluster.Endpoint, sessionID uint64) (Conn, error) {
	if _, err := l.CountSessions(ctx, endpoint); err != nil {
		return nil, err
	}
	relay, closed := l.findRelay(endpoint), make(chan struct{})
	client := &fakeConn{link: l, relay: relay, input: make(chan fakeWrite, 1024), closed: closed, close: sync.OnceFunc(func() { close(closed) })}
	server := &fakeConn{link: l, input: make(chan fakeWrite, 1024), closed: closed, close: client.close, peer: client}
	client.peer = server
	l.runLocked(func() { relay.conns = append(relay.conns, server) })
	go relay.ServeConn(sessionID, server)
	return client, nil
}

type fakeWrite struct {
	content []byte
	arrived chan struct{}
}

type fakeConn struct {
	link *fakeLink
	// relay is nil at the relay's own end.
	relay     *fakeRelay
	peer      *fakeConn
	input     chan fakeWrite
	unread    []byte
	closed    chan struct{}
	close     func()
	lossCount int
	// isStuck loses every write.
	isStuck bool
}

func (c *fakeConn) Read(destination []byte) (int, error) {
	if len(c.unread) == 0 {
		var write fakeWrite
		select {
		case <-c.closed:
			return 0, io.EOF
		case write = <-c.input:
		}
		select {
		case <-c.closed:
			return 0, io.EOF
		case <-write.arrived:
			c.unread = write.content
		}
	}
	count := copy(destination, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

func (c *fakeConn) WriteBuffers(buffers ...[]byte) error {
	write := fakeWrite{slices.Concat(buffers...), make(chan struct{})}
	if c.relay != nil {
		c.link.runLocked(func() { c.link.sentBytes += len(write.content) })
	}
	c.transmitWrite(write)
	c.peer.input <- write
	return nil
}

func (c *fakeConn) transmitWrite(write fakeWrite) {
	l := c.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delay, isLimited := l.roundTrip/2, c.relay != nil && l.bytesPerSecond > 0
	isLost := l.random.Float64() > math.Pow(1-l.lossShare, float64(len(write.content)/l.packetSize+1))
	if c.isStuck || c.relay != nil && c.relay.dropsLargeWrites && len(write.content) > 1500 {
		return
	}
	if isLost || isLimited && time.Until(l.idleAt) > l.maxQueueDelay {
		if c.lossCount, l.dropCount = c.lossCount+1, l.dropCount+1; !isLost {
			c.lossCount += len(write.content) / l.packetSize // a full queue drops every packet of the write
		}
		time.AfterFunc(3*l.roundTrip, func() { c.transmitWrite(write) })
		return
	}
	if isLimited {
		queueDelay := max(time.Until(l.idleAt), 0) + time.Duration(float64(len(write.content))/l.bytesPerSecond*float64(time.Second))
		l.idleAt, delay = time.Now().Add(queueDelay), delay+queueDelay
	}
	if c.relay != nil {
		delay += c.relay.extraDelay
	}
	time.AfterFunc(delay, func() { close(write.arrived) })
}

func (c *fakeConn) GetSendState() socket.SendState {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	state := socket.SendState{WindowBytes: 10 * c.link.packetSize, IdleWindowBytes: 10 * c.link.packetSize, LossCount: c.lossCount, IsBackingOff: c.isStuck}
	if relay := c.peer.relay; relay != nil && relay.isDelayInSocket {
		state.InputAge = relay.extraDelay
	}
	return state
}

func (c *fakeConn) Close() error {
	c.close()
	return nil
}

// getPattern returns bytes of which message number n is the range from offset 4n, which begins with n.
var getPattern = sync.OnceValue(func() (pattern []byte) {
	for word := range uint32(MaxMessageBytes / 4) {
		pattern = binary.LittleEndian.AppendUint32(pattern, word)
	}
	return pattern
})

// fakeHandler verifies the content and the order of the messages, and confirms each at once.
type fakeHandler struct {
	link                      *fakeLink
	relay                     *fakeRelay
	sendStatus                func([]byte, bool)
	hasHeader                 bool
	nextNumber, reservedBytes int
}

func (h *fakeHandler) ReserveMemory(byteCount int, isRequired bool) (isReserved bool) {
	h.link.runLocked(func() {
		if isReserved = isRequired || byteCount <= h.relay.freeBytes; isReserved {
			h.relay.freeBytes, h.reservedBytes = h.relay.freeBytes-byteCount, h.reservedBytes+byteCount
		}
	})
	return isReserved
}

func (h *fakeHandler) HandleMessage(message buffer.Ref) {
	defer message.Release()
	defer h.ReserveMemory(-len(message.Bytes), true)
	if !h.hasHeader {
		h.hasHeader = assert.Equal(h.link.t, "header", string(message.Bytes))
		return
	}
	number := int(binary.LittleEndian.Uint32(message.Bytes))
	assert.True(h.link.t, h.nextNumber == 0 || number == h.nextNumber, "received message %d, expected %d", number, h.nextNumber)
	assert.True(h.link.t, bytes.HasPrefix(getPattern()[4*number:], message.Bytes), "message %d is damaged", number)
	h.nextNumber = number + 1
	h.sendStatus(binary.LittleEndian.AppendUint32(nil, uint32(h.nextNumber)), true)
}

func (h *fakeHandler) Close(bool) { h.ReserveMemory(-h.reservedBytes, true) }

func (l *fakeLink) checkLink() (outage error) {
	l.runLocked(func() { outage = l.outage })
	return outage
}

func (l *fakeLink) listPeers() (peers []cluster.Node) {
	for _, relay := range l.relays {
		peers = append(peers, relay.node)
	}
	return peers
}

// startSender returns a sender with one unused stream, after it has had time to connect.
func (l *fakeLink) startSender(listPeers func() []cluster.Node) *Sender {
	s := l.startIdleSender(listPeers)
	openTestStream(s, Interactive)
	time.Sleep(time.Second)
	return s
}

func (l *fakeLink) startIdleSender(listPeers func() []cluster.Node) *Sender {
	s := NewSender(Options{Network: l, ListPeers: listPeers, OnRoundTrip: func(time.Time) {}, CheckLink: l.checkLink, Logger: slog.New(slog.DiscardHandler)})
	var running sync.WaitGroup
	running.Go(func() { s.Run(l.t.Context()) })
	l.t.Cleanup(running.Wait)
	return s
}

func (l *fakeLink) getFirstRelay(s *Sender) *fakeRelay {
	return l.findRelay(s.getSessions()[0].relay.Endpoint)
}

// testStream measures the time until each message is confirmed.
type testStream struct {
	*Stream
	mutex     sync.Mutex
	sentAt    []time.Time
	latencies []time.Duration
}

func openTestStream(s *Sender, class Class) *testStream {
	t := &testStream{}
	t.Stream = s.OpenStream(StreamOptions{Class: class, Header: []byte("header"), OnDelivery: func(int) {}, OnStatus: func(status []byte) int {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for len(t.latencies) < int(binary.LittleEndian.Uint32(status)) {
			t.latencies = append(t.latencies, time.Since(t.sentAt[len(t.latencies)]))
		}
		return len(t.latencies)
	}})
	return t
}

func (t *testStream) sendMessages(count, length int, interval time.Duration) {
	for range count {
		t.mutex.Lock()
		number := len(t.sentAt)
		t.sentAt = append(t.sentAt, time.Now())
		t.mutex.Unlock()
		t.Send(buffer.Ref{Bytes: getPattern()[4*number:][:length]})
		time.Sleep(interval)
	}
}

// getLatency returns a quantile of the messages from number first on. One that is unconfirmed counts as an hour.
func (t *testStream) getLatency(first int, quantile float64) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latencies := slices.Concat(t.latencies, slices.Repeat([]time.Duration{time.Hour}, len(t.sentAt)-len(t.latencies)))[first:]
	slices.Sort(latencies)
	return latencies[int(quantile*float64(len(latencies)-1))]
}

func (t *testStream) countConfirmed() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.latencies)
}
