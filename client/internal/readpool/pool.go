// Package readpool sends HTTP/1.1 GET and HEAD requests on the caller's goroutine. http.Transport hands each request to
// two goroutines of its connection, which costs more CPU time than a gateway needs to serve a thumbnail.
package readpool

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

// Pool is an http.RoundTripper for requests that have no body and may be repeated. Set the exported fields before the first one.
type Pool struct {
	// Dial must have a timeout, since a dial outlasts its request.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// TLSConfig may be nil.
	TLSConfig                     *tls.Config
	HandshakeTimeout, IdleTimeout time.Duration
	// MaxIdleCount bounds the idle connections, except for the first one to each server.
	MaxIdleCount int

	mutex sync.Mutex
	// idle has each server's connections, the most recently used one last.
	idle      map[server][]*connection
	idleCount int
	// isSweepScheduled is set while a call of closeExpired is pending.
	isSweepScheduled bool
}

type server struct{ scheme, host string }

// RoundTrip repeats the request if an idle connection turns out to be closed.
func (p *Pool) RoundTrip(request *http.Request) (*http.Response, error) {
	for ctx := request.Context(); ; {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		c := p.takeIdle(server{request.URL.Scheme, request.URL.Host})
		isReused := c != nil
		if !isReused {
			var err error
			if c, err = p.waitForDial(ctx, request.URL); err != nil {
				return nil, err
			}
		}
		response, isStale, err := c.exchange(request)
		if !isReused || !isStale {
			return response, err
		} else if err == nil {
			response.Body.Close()
		}
	}
}

// waitForDial leaves the connection to later requests if ctx ends first, so that a slow handshake is not lost to every hedge.
func (p *Pool) waitForDial(ctx context.Context, target *url.URL) (*connection, error) {
	connections, failures := make(chan *connection), make(chan error, 1)
	go func() {
		socket, err := p.dialServer(context.WithoutCancel(ctx), target)
		if err != nil {
			failures <- err
			return
		}
		c := &connection{pool: p, server: server{target.Scheme, target.Host}, socket: socket}
		select {
		case connections <- c:
		case <-ctx.Done():
			p.putIdle(c)
		}
	}()
	select {
	case c := <-connections:
		return c, nil
	case err := <-failures:
		return nil, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (p *Pool) dialServer(ctx context.Context, target *url.URL) (net.Conn, error) {
	port := target.Port()
	if port == "" {
		port = map[string]string{"http": "80", "https": "443"}[target.Scheme]
	}
	socket, err := p.Dial(ctx, "tcp", net.JoinHostPort(target.Hostname(), port))
	if err != nil || target.Scheme == "http" {
		return socket, err
	}
	config := &tls.Config{}
	if p.TLSConfig != nil {
		config = p.TLSConfig.Clone()
	}
	if config.NextProtos = nil; config.ServerName == "" {
		config.ServerName = target.Hostname()
	}
	ctx, cancel := context.WithTimeout(ctx, p.HandshakeTimeout)
	defer cancel()
	secure := tls.Client(socket, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return secure, nil
}

func (p *Pool) takeIdle(key server) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	connections := p.idle[key]
	if len(connections) == 0 {
		return nil
	}
	last := len(connections) - 1
	c := connections[last]
	connections[last], p.idle[key] = nil, connections[:last]
	p.idleCount--
	return c
}

func (p *Pool) putIdle(c *connection) {
	c.idleSince = time.Now()
	p.mutex.Lock()
	if p.idleCount >= p.MaxIdleCount && len(p.idle[c.server]) > 0 {
		p.mutex.Unlock()
		c.closeSocket()
		return
	}
	defer p.mutex.Unlock()
	if p.idle == nil {
		p.idle = map[server][]*connection{}
	}
	p.idle[c.server] = append(p.idle[c.server], c)
	p.idleCount++
	p.scheduleSweep()
}

// sweepsPerTimeout is how often expired connections are closed in each IdleTimeout.
const sweepsPerTimeout = 16

// scheduleSweep needs the mutex.
func (p *Pool) scheduleSweep() {
	if !p.isSweepScheduled && p.idleCount > 0 {
		p.isSweepScheduled = true
		time.AfterFunc(p.IdleTimeout/sweepsPerTimeout, p.closeExpired)
	}
}

func (p *Pool) closeExpired() {
	p.closeIdleBefore(time.Now().Add(p.IdleTimeout/sweepsPerTimeout - p.IdleTimeout))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isSweepScheduled = false
	p.scheduleSweep()
}

// CloseIdleConnections leaves the pool usable.
func (p *Pool) CloseIdleConnections() { p.closeIdleBefore(time.Now()) }

func (p *Pool) closeIdleBefore(cutoff time.Time) {
	var expired []*connection
	p.mutex.Lock()
	for key, connections := range p.idle {
		p.idle[key] = slices.DeleteFunc(connections, func(c *connection) bool {
			isExpired := !c.idleSince.After(cutoff)
			if isExpired {
				expired = append(expired, c)
			}
			return isExpired
		})
		if len(p.idle[key]) == 0 {
			delete(p.idle, key)
		}
	}
	p.idleCount -= len(expired)
	p.mutex.Unlock()
	for _, c := range expired {
		c.closeSocket()
	}
}
