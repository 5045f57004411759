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
package register
