// Package protocol declares the methods that processes call on each other, and their messages. It does no I/O:
// package rpc carries the calls.
package protocol

import (
	"github.com/mipic/haystore/internal/cluster"
)

// Flags say who may call a method and how calls travel.
type Flags uint16

// The flags of a method.
const (
	AllowLocalNode Flags = 1 << iota
	AllowRemoteNode
	AllowLocalDirectory
	AllowRemoteDirectory
	// BulkData marks calls that carry object bytes. Their handlers may notice only their deadline, not a cancellation.
	BulkData
	// Multiplexed is for the transport, which sets it to dial a multiplexed connection. No method has it.
	Multiplexed
	// LeaderOnly marks calls that only a directory's leader serves.
	LeaderOnly
	// PrefersLeader marks calls that any member serves, and that try the last known leader first.
	PrefersLeader
	// LongPoll marks calls whose slowness is no reason to try another directory member.
	LongPoll
	// Unpaced marks streams whose owner does its own pacing, and needs the kernel to send a whole window at once.
	Unpaced
	// OneWay marks control calls without a reply. Such a call returns once its request has been written, and the request may be
	// lost. The server handles a caller's requests in order, and reads none of its other calls while the handler runs.
	OneWay
	// Budgeted marks BulkData calls that, across the link, hold a permit of the link's budget. Each then has a connection to
	// itself with a small fixed window, so that the number of permits controls the rate.
	Budgeted
	// AnyGeneration marks the calls that reach a standby or a replaced site, and that those may make.
	AnyGeneration
	// AtMostOnce marks calls that the transport never repeats, because the caller has to know of every possible execution.
	AtMostOnce

	AllowNodes       = AllowLocalNode | AllowRemoteNode
	AllowDirectories = AllowLocalDirectory | AllowRemoteDirectory
	AllowAll         = AllowNodes | AllowDirectories
)

// Empty is a message without fields.
type Empty struct{}

// Descriptor is the part of a method that does not depend on its message types.
type Descriptor struct {
	Name   string
	Server cluster.Role
	Flags  Flags
}

// Method is a typed remote procedure.
type Method[Request, Response any] struct {
	Descriptor
}

// NewNodeMethod declares a method that nodes serve.
func NewNodeMethod[Request, Response any](name string, flags Flags) Method[Request, Response] {
	return declareMethod[Request, Response](Descriptor{Name: name, Server: cluster.NodeRole, Flags: flags})
}

// NewDirectoryMethod declares a method that directory members serve.
func NewDirectoryMethod[Request, Response any](name string, flags Flags) Method[Request, Response] {
	return declareMethod[Request, Response](Descriptor{Name: name, Server: cluster.DirectoryRole, Flags: flags})
}
