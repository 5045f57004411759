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
package rpc
