// Package outcomes is the leader's part in recording the needles whose IDs may have reached no client. See
// docs/design/upload-outcomes.md.
//
// # Records
//
// A writer also logs its records for a restore. Of a volume that a restore or rollback has lost, the leader records the
// last 1,024 needles.
//
// A record is a link in the directory from a group to the needle's ID. An object's group is its checksum, a
// chunk's is its tus upload, and a part's is its upload's declared size. One group has the parts of all uploads without
// one. A completion links the object to that group if a chunk may lie outside the chain. Each leader checks 64 records
// a second, and removes those whose bytes have left its site, 21 days after the seal, except for manifests.
//
// # Discards
//
// A repeat links its own needle to the register's object, and discards it. If the directories do not confirm that
// within 1 s, up to four gateways of the other site get both to commit before the answer, so the loss of a site leaves
// no duplicate.
//
// After a crash, equal content proves nothing. A needle that is stored for a key, a signed path or tus therefore names
// its register, and the leader has a gateway read that until it is decided or expired. A needle for an S3 key names
// that key.
//
// What the register has decides about the unacknowledged needle:
//
//   - Another object of the same size, checksum and type, proposed within 80% of the register's lifetime from the
//     append, by confirmed clocks: is discarded once that winner is deleted. The winner becomes irrevocable first.
//   - The object of the chunk's own tus upload: likewise, because an unfinished completion still needs the chain.
//   - Anything else, or an object that expires before the register: stays.
//
// Waiting for the winner's delete costs space, but if the register has forgotten the first ID, that object still lasts
// as long as the key promised. An old log can also show a winner that its gateway has discarded. So a needle stays if
// its register may have lost a change. The winner's tombstone suffices if its own writer has reported it as
// acknowledged, to the current incarnation of its directory. Otherwise the delete history must have a client's request
// for it, and it must have no discard mark. A gateway proposes no needle that is older than those 80%. A rebuilt or
// rolled-back directory keeps the records, but not the pending discards.
//
// # Retry records
//
// A retry record goes to both directories. If that takes over 500 ms, the gateway answers, and repeats the commit before it
// settles the needle. The needle has the record too, for the leader's scan after a crash, and for admin erase, which
// commits it first if the needle is unsettled. Each leader resolves its own copy, through the directory of the named
// process:
//
//   - Runs: by a claim.
//   - Runs, but cannot decide the claim: in the headers of its volumes, from a minute before that time to three minutes
//     after.
//   - Has been gone for 16 s since the leader saw the record: likewise, once those volumes are sealed. A first attempt
//     therefore has only 10 s if the heartbeats had a gap of 10 s.
package outcomes
