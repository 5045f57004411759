// Package migration moves a bucket from another S3 service while it serves. docs/design/migration.md explains it.
//
// A name belongs to the bucket's source until it has a row or a deletion marker. The source takes no writes, so each
// answer needs the name's state at only one moment. A copy binds its name on the condition that it is still unwritten.
//
// # Operations
//
// Each operation on a bucket with a source works as follows:
//
//   - Read: After a miss it reads the row and the marker from one snapshot, and then the source. Only the source's
//     NoSuchKey means absent, so a HEAD reads one byte.
//   - Copy: It stores the bytes, and binds them on the condition that the key is unwritten. A refused copy becomes a
//     version, so that an erasure finds it. An object above gateway.max_object_size gets several IDs.
//   - Conditional write: The gateway evaluates the condition against the source, and commits the write or its refusal
//     on the condition that the state is unchanged.
//   - Update of tags, an ACL or metadata: It copies the key first.
//   - Listing: It takes a page of the source, drops the written keys, and only then lists the table. A common prefix
//     with written keys stays if a search finds one visible key.
//   - Takedown of an uncopied key, erasure of a prefix: It writes the markers first, for a prefix from the source's
//     listing. Then it takes down the copies that preceded them. A marker needs both sites, so a takedown begins with a
//     directory record, like that of an empty object. Reads and listings check it in their site, and copies in both.
//
// # Backfill
//
// One row holds its progress, and each gateway polls it. One gateway leases the listing's tail, and makes a partition
// of each page that has a key to copy. About 32 partitions are open. A gateway leases two, copies 384 small objects at
// once, and binds them in batches. A lease ends after 8 s, and only saves duplicate work. Passes repeat until one finds
// nothing to copy. Each follows the source's own pagination, so it skips no key whatever the order, but lists one page
// at a time.
package migration
