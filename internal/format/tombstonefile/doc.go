// Package tombstonefile is the file in which a disk keeps the tombstones of its volumes, and the position in the
// directory's history up to which they are complete.
//
// The file is a log of frames, each of whose checksums continues the previous one. Every prefix of the log is a true
// statement about the cluster, whichever disk holds it. A torn, damaged, old or copied file therefore only makes the
// store fetch more.
//
// # Bytes
//
// DISK/tombstones is a log that is rewritten as one frame once it has doubled and grown by 1 MiB. A store uses the
// frames before the first invalid one, and fetches the rest from the directory. It ignores a file of another version or
// cluster.
//
//	file:  "haystore tombstones 1 " | cluster ID | "\n" | frame ...
//	frame: body length (4) | checksum of the first line and of all bodies up to this one (4) | body
//	body:  the site's directory incarnation (4) | version (8) | entry ...
//	entry: volume ID (8) | state (1) | length (4) | tombstones to add, as a portable Roaring bitmap, or nothing
//
// An entry's state is:
//
//   - 0 incomplete: the volume may lack tombstones of any age.
//   - 1 complete: it has every tombstone up to the version of this frame, and of each later one.
//   - 2 removed: it has left the disk, and its tombstones are forgotten.
//   - 3 emptied: it has left the disk with all its needles deleted; the last 1,024 such entries are kept for a restore.
//
// Six kinds of tombstone delete nothing. A sequence number plus 2^24 is the upload fence of that part, and one plus 1.5
// x 2^24 marks a takedown. One plus 1.75 x 2^24 records an admin erase, one plus 2.25 x 2^24 is a discard mark, and one
// plus 2.5 x 2^24 a link mark. One plus 2.75 x 2^24 is a recovery key, which has copy links and no tombstone. The
// number 1.25 x 2^24, plus 1 for site b, records that admin compact has emptied the volume in that site.
package tombstonefile
