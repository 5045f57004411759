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
//
// # Commits
//
// A leader keeps the log beyond log_size on its disk for a member that lags, if that member is live, is receiving a
// snapshot or received one within five minutes. That archive takes at most a fifth of the free space. A new leader has
// none, and sends another snapshot.
//
// The leader sends a small entry at once only to the two followers that are furthest ahead, which complete a quorum.
// The other two get their entries with the next heartbeat, within 200 ms, and sync them together. If a commit makes no
// progress for 10 ms, all followers get it, and the fastest two become the new pair. So a follower's failure delays one
// commit by 10 ms. Routes and tombstones that a follower pushes may arrive up to 200 ms later.
//
// # Leader leases
//
// A leader reads without a read barrier while it has a lease:
//
//   - A heartbeat: The leader and each recipient grant a lease: they neither vote nor campaign for 0.8 election
//     timeouts, or 0.8 s if that is less.
//   - A quorum has granted it: The lease lasts for 90% of that time from the sending, on the clock that counts
//     suspension. So a pause extends no lease.
//   - A member starts: It withholds its vote for 0.8 s after it has its reports, because it has forgotten its grants.
//   - A transfer of leadership: The leader revokes its leases first, and the successor passes that on with its requests
//     for votes. An aborted transfer revokes no later lease.
//
// # Tests
//
//	go test ./internal/consensus -run RandomFaultSchedules -schedules 100000    # the default is 3,000
//	go test ./internal/consensus -run RandomFaultSchedules -first-seed 7 -schedules 1 -v    # replay one, with logs
//	go test ./internal/consensus -run Lease -schedules 100000                   # with drifting clocks, and four seeded bugs
//
// # The disk at a start
//
// What a member starts with decides what happens:
//
//   - Its disk, current or old: It catches up from the leader's log or from a snapshot.
//   - An empty disk: It joins as a learner, which does not vote, under a new ID, replaces the old ID of its name and
//     then votes. It never creates a group.
//   - A disk that another has replaced: The same, keeping its log.
//   - Entries that the group has lost: It gives the leader its keys, volumes and tombstones, and then joins as an empty
//     disk does.
//   - A new address: It is accepted once the old address has been silent for 3 s.
//   - A copy of a live member's disk, or its name: It is refused, and exits after 6 s.
//   - A disk of another cluster, site or name: It does not open.
//   - A disk of an earlier group of this site: It is refused, and exits after 6 s.
//   - A name that was removed: It exits.
//   - A name that was never added: It takes the name under which its address was added. Without one it waits, and logs
//     a warning every 10 s.
//
// Any recovery that may branch the history raises Raft's term by a random amount of up to 67 million. Members on
// different branches recognize that by the terms, and exchange no Raft messages.
//
// # When the leader fails
//
// Each fault of the leader has this result:
//
//   - SIGTERM: It transfers leadership first.
//   - Killed, paused or cut off from the members: The others elect a leader.
//   - Hung disk: The same. The member stops answering as leader once its Raft loop has been blocked for 1.5 s. It drops
//     the Raft messages that find no room in 250 ms.
//   - Slow disk: It transfers leadership after three consecutive appends of 0.5 s or more, at most once in 10 minutes.
//   - A read of its database gives EIO: It transfers leadership, at most once in 10 s.
//   - Cut off from its nodes only, or from the other site only: It transfers leadership to a member that reaches them.
//   - Cut off, in either direction, from the other site's leader or from a tenth of its nodes: It transfers leadership
//     to a member that has been better connected for 2 s; for nodes, at most once in 10 minutes.
package consensus
