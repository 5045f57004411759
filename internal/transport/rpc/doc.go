// Package rpc is the authenticated transport between processes. Package protocol declares its methods.
//
// Every connection starts with a mutual TLS handshake. A client has three kinds of connection to a peer:
//
//   - One multiplexed connection carries any call that finds no idle pooled one. Two nodes of a site share it.
//   - A pooled connection carries one BulkData call at a time. Only a peer with enough traffic has any.
//   - A Stream from OpenStream belongs to its caller.
//
// Within a site, the last two carry BulkData in checksummed plaintext if Options.PlaintextSiteData is set.
//
// A request or reply is one frame. Integers are little-endian.
//
//	code (1) | name length (1) | message length (4) | payload length (4) | method name | CBOR message | payload
//
// A reply has no name. If its code is not zero, its message is the text of the error.
// A request's code is zero, or its encoded timeout.
//
// # Lifetime of connections
//
//   - The multiplexed connection closes after an idle minute, or between nodes after an hour.
//   - A peer gets one more pooled connection, up to 32, whenever the multiplexed one has carried 64 prompt reads or 64
//     MiB in 10 s (1 MiB across the link, or with plaintext). It closes after a minute below half that rate.
//   - Each piece of a repair that is crossing the link has its own connection, which closes after an idle minute.
//   - Appends, the pools to the relays, snapshots and the probes of the link have dedicated ones, which their owner
//     closes.
//
// Calls on a multiplexed connection have IDs, and large messages are interleaved in segments of 64 KiB. Raft messages
// get no reply. Cancelling a call ends its handler, which on a pooled connection ends at the call's deadline instead.
// It closes no connection and interrupts no dial, so a slow peer gets no extra handshakes. A process begins at most 500
// handshakes a second with the nodes of its site, after a burst of 250.
//
// A node calls back on a connection only if it comes from the IP address that the other node advertises, and from the
// commit of version 6. Otherwise each direction has its own. A node keeps connections to as many peers as fit at 80 KB
// each into a sixteenth of memory_limit (3,200 at 4 GiB, at most 13,000) and a quarter of its descriptors, and evicts
// the least recently used. A multiplexed connection is replaced after 3 s without TCP acknowledgements, or 30 s without
// any frame. Between nodes, an idle one carries no frames and has no such timeout.
package rpc
