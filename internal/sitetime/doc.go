// Package sitetime keeps the elapsed time: a Unix time that monotonic clocks advance, and that stands still while no
// process runs. It is therefore a lower bound of the true time. Only it ends an object's lifetime or its trash
// retention; wall clocks can only postpone that.
//
// Each directory member has a ElapsedTimeTracker, each node a Clock, and Raft holds a Record. The package does no I/O.
// docs/design/time.md explains the rules.
//
// # Dates
//
// An upload is dated by its gateway's wall clock, or by the site's time if that clock differs from both it and a later
// wall time of the site. Seals and rebuilds are dated by the leader's wall clock. Cluster version 4 dated some by the
// elapsed time, so their readers add each later advance up to the commit of version 5. Backups and rebuilt directories
// get each tombstone's date plus those advances and any open gap, so its remaining retention stays the same. A restore
// adds the time since its backup.
//
// A member without a committed count continues from the time file of cluster version 3.
//
// # Who keeps it
//
// Each leader commits its count every 10 s. Members and nodes take it from their leader every second, continue it, and
// send it back. The leader takes a count that is over 5 s later, or in its first 10 s any later one, unless that is
// ahead of the site's wall time: the median of the nodes' wall clocks, if more than half of them, and at least two, are
// within 5 s of it. So any running process covers an outage.
//
// These events change the count:
//
//   - A new cluster: The count starts at the wall time, once both sites' agree.
//   - A member starts: It continues from the committed count. On the machine and boot of the leader that committed it,
//     it adds up to 75 s from the kernel's boot clock. That count is interrupted: it may omit an outage.
//   - The other site has a later count: An interrupted site takes it. Any other does if its wall time agrees with that
//     count and not with its own, which also corrects a drift.
//   - An interrupted count is within 5 s of the wall time of each reachable site: It advances to the wall time.
//   - Any other count is within a minute of the wall times, or 75 s if interrupted, and both are on the same side: It
//     approaches them by 1 ms a second.
//   - A larger difference: It stays until admin confirm-time. Setting the count back raises its time generation, which
//     supersedes later counts.
//   - A directory is rebuilt or restored: It has no count until the other site, a running node or confirm-time supplies
//     one.
//   - A leader changes: Nothing is lost, because a follower keeps its own count while that is within the round trip of
//     the leader's.
package sitetime
