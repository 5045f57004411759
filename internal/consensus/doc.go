// Package consensus replicates a Pebble-backed state machine with Raft.
//
// A Group is one process's member. It runs a core, which is the whole protocol as a deterministic function of
// ticks, envelopes and requests, over Pebble storage and RPC. The simulation tests run the same core over fakes.
//
// Raft assumes that a member never forgets what it acknowledged. A disk that is restored from a backup, or that
// drops synced writes, breaks the assumption, and the member cannot tell. The core therefore treats every start
// as a possible loss (recovery.go). The group stays correct as long as only one member at a time lacks entries
// that it acknowledged. Beyond that the history may branch, which the members detect (branch.go) and the application
// repairs. An operator can restart a group that has too few members left (takeover.go).
//
// A member with an empty disk takes a new ID, joins as a learner and replaces the old ID of its name
// (reconfiguration.go).
//
// # Keys
//
// DATA_DIR/snapshot holds a snapshot that is being received, and is removed at each start. These keys follow a zero
// byte:
//
//   - version: the version of these keys.
//   - identity: the member's cluster, site, name and Raft ID.
//   - hardstate: Raft's term, vote and commit index.
//   - applied: the last applied entry, the membership, and the entries at which the term jumped.
//   - truncated: the entry before the first that the log keeps.
//   - log/ index (8): a Raft entry in Protocol Buffers; a command in it is the cluster version (1) and the CBOR array
//     [name, Unix time, fields].
package consensus
