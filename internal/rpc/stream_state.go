package rpc

import (
	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/socket"
)

// GetCredentials returns the credentials with which the client calls.
func (c *Client) GetCredentials() *identity.Credentials { return c.options.Credentials }

// GetSendState describes the congestion control of the stream's TCP connection.
func (s *Stream) GetSendState() socket.SendState { return s.socket.GetSendState() }
