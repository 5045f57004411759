// Package rollback lets a directory find out that it has lost committed state, or has been replaced.
//
// The evidence is a mark: a version that the other site, a store or a diverged member has seen, and that the
// directory's history lacks. Package replicated checks each mark that arrives. A Guard runs on every member. It fetches
// the other site's marks before the member grants anything, and passes a finding to the leader. Without the other site,
// the member needs a witness (witness.go) or an operator's confirmation.
//
// # Marks and verification
//
// Every command raises the version, and every new leader first skips a random number of versions, so a version names
// one position in one history.
//
// Others remember marks and present them:
//
//   - The other site: the versions at which this directory last sent records and last confirmed some; checked on every
//     push and response, and by each member every 10 s.
//   - A node: the version in its last heartbeat's response, and the cursor of its tombstones; checked on every
//     heartbeat and subscription.
//   - A member that was absent while the others lost entries: its applied state; checked when it returns.
//
// After its start, and after any recovery in which the group may have lost entries, a member grants no lease until one
// of these has verified its history:
//
//   - The other site: A majority of its members answer. A mark is committed seconds after its delete, so the member
//     also copies the tombstones in their outboxes. If that site is unverified too, the leader also needs the marks of
//     a majority of its own nodes, or of all nodes of both sites if either directory has found a rollback: its import
//     may have restored nothing.
//   - A witness: It is a member or node that has followed a verified history within the last minute, and has since
//     neither restarted nor been paused for 3 s. A node that is recorded as down is none.
//   - Another member: It has verified the same branch of the Raft history.
//   - An operator: admin confirm-disks, or unattended_restart.
//
// None of this evidence is stored, because an old disk would have it too. A finding lasts until the member has saved
// the new incarnation in verified-incarnation. Unless the other site has verified its own history, the member first
// waits 5 s for the nodes' marks.
//
// A leader allocates only after a push has been confirmed in its term. In case nobody reveals a rollback, its first
// volume ID skips to a floor that grows with the time, and then by a random gap of at least 65,536.
//
// A finding has these effects:
//
//   - A mark is not in the history: The directory takes a new incarnation and keeps its state. It grants, allocates and
//     removes nothing until it has imported the other site's state again, and exports its own meanwhile. The stores
//     repeat their inventories, and report the tombstones that only they have.
//   - A member holds entries that the group has lost: It sends the leader all its keys, volumes and tombstones, then
//     discards its state and rejoins.
//   - The other site knows a newer bootstrap of this site: The directory commits that. Its members exit, and their
//     disks never open again.
package rollback
