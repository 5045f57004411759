// Package directory is one member of a site's directory, which records where each volume's shards are and which
// needles are deleted. This package wires the parts together and serves the calls; docs/design/directory.md explains them.
//
//	state                         the Pebble state machine
//	placement, sealing, planner   pure decisions
//	replicated                    the state machine on a Raft group
//	leases, rollback              tombstone sessions and the checks for a rollback, on every member
//	timekeeping                   the elapsed time, on every member
//	sitesync, fleet, scheduler    the leader's work during one term
//	tableranges                   the same for the name table's ranges
//
// DATA_DIR/bootstrapped has the time of a directory bootstrap without --new-cluster, in RFC 3339. If both directories
// began empty, an ID with an unknown key gets 503 until admin confirm-new-cluster. The leader records that in the
// replicated state.
package directory
