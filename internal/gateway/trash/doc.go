// Package trash deletes objects, and deals with deleted ones: their log, takedowns, recovery and the proof of erasure.
//
// # A tus completion without a directory
//
// A completion links its chunks to the object in both directories. If that fails, which takes up to 5 s, the gateway
// stores a marker before it answers: a needle that lists the links and is recorded as unacknowledged, in a group that
// is a hash of the object's needle. It then commits the links in the background, ends them with a last link, and
// discards the marker. The marker needs an open volume for small objects without a TTL, so a gateway keeps those open
// while it stores anything. Up to four gateways of the other site get the discards of the chunks before the answer.
//
// An object with a marker and no last link is pending. The gateway keeps up to 20,000 such links, in memory. If it
// stops first, the check reads the marker, commits its links, and discards it. If the marker is deleted before that,
// the object stays pending until that record is removed. The chunks' volumes have expired by then.
//
// # The check for unacknowledged uploads
//
// For a batch with an object that is otherwise erased, the gateway
//
//  1. asks each directory for the writers of the volumes that are open or longer than their counts;
//  2. asks each of those for its unreported needles;
//  3. reads the groups from that directory, and checks every needle with the object's size and checksum;
//  4. for an object above 16 MiB, requires each part in its size's group, and in that of undeclared sizes, to be erased
//     or to have a live manifest.
//
// A writer forgets a needle only after the commit of its report, so this order misses none. Every such object is
// pending while a writer is silent, or a dead one's volume is unread or unconfirmed.
//
// A volume is unexamined after a fence, or a seal with failed appends, until no write replica can have an unrecorded
// needle. Objects whose volumes were sealed over ten minutes before its creation do not wait for it.
//
// A write replica has no unrecorded needle under these conditions:
//
//   - Any: its store has shown that, or its disk is confirmed destroyed.
//   - An absent one: the writer has closed the volume, and reported all its appends.
//   - The absent one in the writer's process: the site's others have run since the volume's creation, and all that they
//     received is recorded. From cluster version 6 on, it gets a record only after one of them has synced it, or has
//     queued it if its syncs take over 2 ms.
//
// # What erase purges
//
// Equal content never ends a needle's trash retention. admin erase commits an erase mark for these deleted needles
// only:
//
//   - The named object: the request.
//   - A chunk, the duplicate of a repeat, a replaced part, the original of a recovery, the equal object that an S3
//     write replaced: a link from the object, or from such a copy.
//   - The result of a recovery, unless it is confirmed in use: a link from the original's recovery key, which a
//     takedown does not follow.
//   - A part, or an earlier attempt: the record of a marked needle names it. The gateway commits it as a link before
//     the erase mark, and a link mark then ends the searches by content.
//   - A match of size and checksum: nobody can need it recovered: it has a discard mark, a takedown mark, or is past
//     trash_retention in both sites.
//
// A gateway's or a directory's discard has that mark in the commit of its tombstone. The collector omits it for the
// parts that a manifest in the trash names, and for all parts while a needle in the trash is unreadable.
package trash
