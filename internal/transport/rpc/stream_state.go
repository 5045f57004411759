package rpc

import "github.com/mipic/haystore/internal/sys/socket"

// GetSendState describes the congestion control of the stream's TCP connection.
func (s *Stream) GetSendState() socket.SendState { return s.socket.GetSendState() }
