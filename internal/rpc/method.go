// Package rpc is the authenticated transport between processes, and the messages that they exchange.
//
// Every connection starts with a mutual TLS handshake. A client has three kinds of connection to a peer:
//
//   - One multiplexed connection carries the control calls, and any call that finds no idle pooled one.
//   - A pooled connection carries one BulkData or Frequent call at a time.
//   - A Stream from OpenStream belongs to its caller.
//
// Within a site, the last two carry BulkData in checksummed plaintext if Options.PlaintextSiteData is set.
//
// A request or reply is one frame. Integers are little-endian.
//
//	code (1) | name length (1) | message length (4) | payload length (4) | method name | CBOR message | payload
//
// A reply has no name. If its code is not zero, its message is the text of the error.
package rpc

import (
	"github.com/mipic/haystore/internal/identity"
)

// Flags say who may call a method and how calls travel.
type Flags uint16

// The flags of a method.
const (
	AllowLocalNode Flags = 1 << iota
	AllowRemoteNode
	AllowLocalDirectory
	AllowRemoteDirectory
	// BulkData marks calls that carry object bytes. Their handlers may not notice a cancellation.
	BulkData
	// multiplexed makes dialStream open a multiplexed connection. No method has it.
	multiplexed
	// LeaderOnly marks calls that only a directory's leader serves.
	LeaderOnly
	// PrefersLeader marks calls that any member serves, and that try the last known leader first.
	PrefersLeader
	// LongPoll marks calls whose slowness is no reason to try another directory member.
	LongPoll
	// Unpaced marks streams whose owner does its own pacing, and needs the kernel to send a whole window at once.
	Unpaced
	// Frequent marks control calls that use the peer's one pooled connection while it is idle, which takes a fraction of
	// the CPU time and packets of HTTP/2. Their handlers must end without a cancellation. Only directories serve them,
	// because a node's pooled connections may be plaintext.
	Frequent

	AllowNodes       = AllowLocalNode | AllowRemoteNode
	AllowDirectories = AllowLocalDirectory | AllowRemoteDirectory
	AllowAll         = AllowNodes | AllowDirectories
)

// Empty is a message without fields.
type Empty struct{}

// Descriptor is the part of a method that does not depend on its message types.
type Descriptor struct {
	Name   string
	Server identity.Role
	Flags  Flags
}

// Method is a typed remote procedure.
type Method[Request, Response any] struct {
	Descriptor
}

// NewNodeMethod declares a method that nodes serve.
func NewNodeMethod[Request, Response any](name string, flags Flags) Method[Request, Response] {
	return declareMethod[Request, Response](Descriptor{Name: name, Server: identity.Node, Flags: flags})
}

// NewDirectoryMethod declares a method that directory members serve.
func NewDirectoryMethod[Request, Response any](name string, flags Flags) Method[Request, Response] {
	return declareMethod[Request, Response](Descriptor{Name: name, Server: identity.Directory, Flags: flags})
}

// IsAllowed reports whether server accepts the method from caller.
func (d Descriptor) IsAllowed(server, caller identity.Identity) bool {
	required := AllowNodes
	if caller.Role == identity.Directory {
		required = AllowDirectories
	}
	if caller.Site == server.Site {
		required &= AllowLocalNode | AllowLocalDirectory
	} else {
		required &= AllowRemoteNode | AllowRemoteDirectory
	}
	return caller.Cluster == server.Cluster && d.Flags&required != 0
}
