// Package register keeps small values for hours, each on three nodes of a site, and changes them atomically by
// single-value Paxos. Every vote is durable. When the site's nodes change, the holders transfer their values to those
// of the new epoch. See docs/design/registers.md.
//
// # The log
//
// DATA_DIR/registers logs a node's votes on idempotency keys, signed paths and resumable uploads. From site generation
// 1 on, its name is registers-GENERATION, and the logs of earlier generations are removed. A record has the key (16
// bytes), the ballot (8), the expiry in Unix seconds (8), the value's length (4), the value, and a CRC32C (4) of the
// text "haystore registers 2" and those fields. Object IDs in it have no MAC. Loading stops at the first invalid
// record. A snapshot replaces the file at each start. Once most of it is superseded, one is written beside it while
// votes go on, and gets their records before its rename. Records with a zero key and expiry have their kind as the
// ballot. From version 3 on, only those are written.
//
// The value of each kind has fields of 8 bytes:
//
//   - 1, which starts each write and ends a snapshot: log ID, epoch, the holder's time. An invalid record before one is
//     damage, and changes the log ID.
//   - 2, a vote; 4, a transferred value: promised ballot, accepted ballot, its epoch, expiry, then the key and the
//     value.
//   - 3: the layout in CBOR.
//   - 5: ignored; written by cluster version 3.
//   - 6: for this site's directory and the other's, the earliest loaded time that it has not checked, or 0.
//   - 7: the holder's last time under cluster version 2, while an idempotency key from then may be live.
//
// # Votes
//
// For a register of the other site, one node there relays each phase and returns the holders' answers. The proposer
// calls any missing holder itself, and changes a relay that has been silent for 200 ms.
//
// After a majority, the last holder gets as long again plus 20 ms, at most 100 ms, less the time for which it had
// already been silent. So only a node's first request waits for a failed holder, beside its append. Requests that arise
// during a call to a node share the next call and its sync. They wait until that call is 50 ms old, or 5 ms across the
// link.
//
// # Restarts and old logs
//
// A holder that restarts may have an old log. Until the other two have transferred their values, a majority that
// includes it proves no absence:
//
//   - The layout records the restart, and keeps its epoch while a holder has yet to transfer, for up to ten days. Until
//     that record exists, the holder marks its answers.
//   - A read or prepare also asks those holders, and waits up to 1 s for them in the first five minutes. Without their
//     answers, the register is refused as if it were lost at the restart.
//   - An accept does not count the holder if it has restarted since the prepare.
//   - A node gives no vote in the first second after it has loaded its log.
//   - A node reports its readiness only after the transfers, or after 8 s.
//
// One old log therefore hides no value.
//
// Two old logs could hide a change that the third holder has missed. Such a change gets a remote copy, in a register of
// the other site:
//
//   - A proposer writes the copy before it returns: The third holder has failed, or has not accepted in time; that
//     costs one round trip, since a node of that site runs both phases, and an entry in its tables.
//   - A read or prepare takes the copy as a fourth answer: A holder has restarted since the register's earliest use,
//     and the register is empty or was last written in an earlier epoch; that costs one round trip.
//
// Each step gives up after 1.5 s without failing the operation. A missing copy therefore proves no absence. An
// idempotency key can be used again after its register has expired, and a stopped holder may still have the earlier
// copy. So a key's copy counts only if the register is empty. A proposer replaces a key's copy that has a later ballot
// if a further read shows that the register still has its value.
//
// Three old logs need the directories. A node tells the leaders of both the time of its last synced write: at once in a
// small site, and every 15 s among 1,500 nodes. They commit it. A node that starts with an earlier time takes a new log
// ID. It waits up to 2 s for their answers before it votes, and also acts on a later one, even after further restarts.
// An old log is not detected if neither directory knows of a later write.
//
// # The time of a loss
//
// A loss has the time of its epoch. Epochs never decrease, so one leader with a fast clock misdates all later ones. A
// leader that finds a member's end over a day ahead also records its own time, and gateways use that while the epoch is
// over a day ahead of their clocks. Without such a record, they refuse the register.
package register
