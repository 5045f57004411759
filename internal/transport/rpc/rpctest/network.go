package rpctest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/sys/socket"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// pipeCapacity stands for the socket buffers of one direction.
const pipeCapacity = 1 << 20

// Network connects clients and servers in memory. It blocks only in ways that testing/synctest supports.
type Network struct {
	// DialCount counts the established connections, and OpenCount those whose client has not closed them.
	DialCount, OpenCount atomic.Int64
	listeners            sync.Map
	lastPort             atomic.Int64
}

// Listen replaces any earlier listener at address. Port 0 selects a new port.
func (n *Network) Listen(address string) net.Listener {
	const backlog = 128
	if host, isNew := strings.CutSuffix(address, ":0"); isNew {
		address = fmt.Sprintf("%s:%d", host, n.lastPort.Add(1))
	}
	listener := &memoryListener{address: address, accepted: make(chan net.Conn, backlog)}
	listener.lifetime, listener.cancel = context.WithCancel(context.Background())
	n.listeners.Store(address, listener)
	return listener
}

// Dial is an rpc.Options.Dial.
func (n *Network) Dial(ctx context.Context, target rpc.DialTarget) (net.Conn, error) {
	found, _ := n.listeners.Load(target.Address)
	listener, exists := found.(*memoryListener)
	if !exists || listener.lifetime.Err() != nil {
		return nil, syscall.ECONNREFUSED
	}
	changed := sync.NewCond(new(sync.Mutex))
	client, server := &memoryConn{changed: changed, openCount: &n.OpenCount}, &memoryConn{changed: changed}
	client.peer, server.peer = server, client
	select {
	case listener.accepted <- server:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	n.DialCount.Add(1)
	n.OpenCount.Add(1)
	return client, nil
}

type memoryListener struct {
	address  string
	accepted chan net.Conn
	lifetime context.Context
	cancel   context.CancelFunc
}

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *memoryListener) Close() error {
	l.cancel()
	for {
		select {
		case conn := <-l.accepted:
			_ = conn.Close()
		default:
			return nil
		}
	}
}

func (l *memoryListener) Addr() net.Addr { return &net.UnixAddr{Name: l.address} }

// memoryConn differs from net.Pipe in that it buffers writes, as TCP does.
type memoryConn struct {
	// changed is shared with peer. Its lock guards both ends.
	changed                     *sync.Cond
	peer                        *memoryConn
	openCount                   *atomic.Int64
	input                       bytes.Buffer
	isClosed                    bool
	readDeadline, writeDeadline time.Time
}

func (c *memoryConn) updateState(update func()) error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	update()
	c.changed.Broadcast()
	return nil
}

// waitLocked returns nil once isReady is true or the peer has closed the connection.
func (c *memoryConn) waitLocked(deadline *time.Time, isReady func() bool) error {
	for {
		switch {
		case c.isClosed:
			return net.ErrClosed
		case !deadline.IsZero() && time.Until(*deadline) <= 0:
			return os.ErrDeadlineExceeded
		case isReady() || c.peer.isClosed:
			c.changed.Broadcast()
			return nil
		case deadline.IsZero():
			c.changed.Wait()
		default:
			timer := time.AfterFunc(time.Until(*deadline), func() { _ = c.updateState(func() {}) })
			c.changed.Wait()
			timer.Stop()
		}
	}
}

func (c *memoryConn) Read(destination []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	if err := c.waitLocked(&c.readDeadline, func() bool { return c.input.Len() > 0 }); err != nil {
		return 0, err
	}
	count, err := c.input.Read(destination)
	if c.input.Len() == 0 {
		c.input = bytes.Buffer{}
	}
	return count, err
}

func (c *memoryConn) Write(source []byte) (count int, err error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for output := &c.peer.input; count < len(source); {
		if err := c.waitLocked(&c.writeDeadline, func() bool { return output.Len() < pipeCapacity }); err != nil {
			return count, err
		}
		if c.peer.isClosed {
			return count, io.ErrClosedPipe
		}
		written, _ := output.Write(source[count:min(len(source), count+pipeCapacity-output.Len())])
		count += written
	}
	return count, nil
}

var _ socket.Emulated = (*memoryConn)(nil)

func (c *memoryConn) SetUnacknowledgedTimeout(time.Duration) {}

func (c *memoryConn) GetSendState() socket.SendState { return socket.SendState{} }

func (c *memoryConn) GetState() (state socket.State) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	if c.isClosed || c.peer.isClosed {
		state.Peer = socket.PeerReset
	}
	return state
}

func (c *memoryConn) HasInput() bool {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	return c.input.Len() > 0
}

func (c *memoryConn) Close() error {
	return c.updateState(func() {
		if !c.isClosed && c.openCount != nil {
			c.openCount.Add(-1)
		}
		c.isClosed = true
	})
}

func (c *memoryConn) SetDeadline(deadline time.Time) error {
	return c.updateState(func() { c.readDeadline, c.writeDeadline = deadline, deadline })
}

func (c *memoryConn) SetReadDeadline(deadline time.Time) error {
	return c.updateState(func() { c.readDeadline = deadline })
}

func (c *memoryConn) SetWriteDeadline(deadline time.Time) error {
	return c.updateState(func() { c.writeDeadline = deadline })
}

func (c *memoryConn) LocalAddr() net.Addr { return &net.TCPAddr{} }

func (c *memoryConn) RemoteAddr() net.Addr { return &net.TCPAddr{} }
