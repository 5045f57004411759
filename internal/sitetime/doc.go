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
package sitetime
