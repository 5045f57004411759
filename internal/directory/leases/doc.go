// Package leases serves the sessions through which stores follow tombstones and renew their leases.
//
// A session is a set of volumes, and for some of them a version after which the store lacks tombstones. A renewal
// passes a read barrier, marks what the commits up to then have changed, and sends all that is marked. A session
// that is current gets new tombstones from memory instead, so that a delete causes no read of the state. A new
// session reads only the volumes that have changed since their cursors, and a repeated renewal reads nothing.
// Between renewals, tombstones are pushed without a barrier: they are final, and a push grants nothing.
//
// # Sessions
//
// A store renews its session about every 8 s. These events change it:
//
//   - No renewal for 60 s, or the member installs a snapshot: The session ends, and the store subscribes again with its
//     cursor. Only volumes that have changed since are read.
//   - A renewal is repeated: The member sends its saved response. The lease counts from the first request.
//   - Many stores catch up at once: Their renewals share half of the member's cores, and those with a cursor go first.
//     One that waits for a second is told to call again.
//   - A renewal fails: A store with fewer than 1,024 volumes moves to the next member. For a larger one a new session
//     is costly, so it first finds a working member with an empty session, and then repeats the renewal once.
//   - A store moves to the other site's directory: It fetches only changes, because each grant also carries a cursor
//     for that directory.
//   - 5 to 15 minutes pass: A larger store moves to a random member, so that a restarted member gets its share of the
//     sessions.
package leases
