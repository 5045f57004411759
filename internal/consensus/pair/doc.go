// Package pair keeps two Raft groups, one in each site, in sync. The directory is one pair, and the name table another.
//
// Each leader runs a Sender. It opens a session with its peer, sends a full scan if the peer is new or was rolled back,
// and then pushes its outbox. Each member runs a Guard, which has the group's history checked after a recovery.
//
// The application supplies what depends on its stored formats: the messages, the marks that identify a history, and
// the rule by which records merge.
package pair
