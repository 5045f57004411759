package rpc

import (
	"context"
	"crypto/tls"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/identity"
)

// Both ends check the generation of the other, so either one that knows of a substitution keeps the replaced site out.

// GetCredentials returns those of the client's process.
func (c *Client) GetCredentials() *identity.Credentials { return c.options.Credentials }

// verifyServerGeneration is a tls.Config.VerifyConnection.
func (o Options) verifyServerGeneration(state tls.ConnectionState) error {
	server, err := identity.ParseIdentity(state.PeerCertificates[0])
	if err != nil {
		return err
	}
	return o.Credentials.CheckGeneration(server)
}

// closeAtEnd closes the stream when lifetime ends.
func (s *Stream) closeAtEnd(lifetime context.Context) {
	socket := s.socket
	s.cancelClose = context.AfterFunc(lifetime, func() { _ = socket.Close() })
}

// RefuseCalls makes every later call fail with the message of cause.
func (s *Server) RefuseCalls(cause error) {
	s.refusal.Store(&errcode.Error{Code: errcode.Unavailable, Message: cause.Error()})
}

// GetRefusal returns nil before RefuseCalls.
func (s *Server) GetRefusal() error {
	if refusal := s.refusal.Load(); refusal != nil {
		return refusal
	}
	return nil
}

func (s *Server) checkCallerGeneration(method protocol.Descriptor, caller identity.Identity) error {
	if method.Flags&protocol.AnyGeneration != 0 {
		return nil
	}
	return s.options.Credentials.CheckGeneration(caller)
}
