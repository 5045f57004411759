// Package state is the state machine of one group of the name table. Its commands read no row but a bucket's: the leader has
// evaluated conditions and compared versions before it proposes, so a cold cache does not block the Raft loop.
//
// # Stored bytes
//
// DATA_DIR/table has the same files and Raft keys as the directory's state. A command is the cluster version (1) and a
// CBOR map. Other ranges and replaced groups are in table-HASH-GENERATION, by a hash of the first key. A table server
// has these in DATA_DIR/directory-ID. After a split, the file fork has the Pebble batch that completes the upper half.
// The keys are:
//
//   - m: the bounds, marks and counters.
//   - e epoch (8): the index of its last command.
//   - i sequence number (8), nonce (16): the outcome of a write.
//   - o sequence number (8): the rows of an outbox entry.
//   - rT a row's key: from cluster version 6, the due time of its timer, in Unix milliseconds (8).
//   - rQ site (1), due time (8), a row's key: that timer's entry in the queue.
//   - rS random text: the progress of a lifecycle sweep.
//   - rb bucket: a bucket. From cluster version 6, its source, its lifecycle rules, and whether all its writes have
//     left versions.
//   - rf bucket ID (8), site (1): the fence of a bucket's deletion.
//   - rg site (1), a row version or, before cluster version 5, Unix milliseconds (8), nonce (16): replaced object IDs,
//     or a deleted bucket.
//   - rg site plus 2 (1), a row version (8), nonce (16): from cluster version 6, a change for the feeds: its kinds,
//     tenant and key.
//   - rj ID (8): the progress of a backfill.
//   - ro bucket, 0, name: an object's IDs, ETag and attributes. From cluster version 6, a flag if the IDs are from
//     before a loss and the row is not.
//   - rp upload ID, part number (2): a part.
//   - ru bucket ID (8), name, 0, upload ID: a multipart upload.
//   - rv bucket, 0, name, 0, a row version (8): from cluster version 6, the object and parts that a write has removed.
//   - rx bucket, 0, ID of its source (8), name: a deletion marker.
//   - s first 16 bytes of the SHA-256 of a key after its r: the version of a delete, and from cluster version 6 whether
//     it may be trimmed. From cluster version 5 on, all rows of the garbage queue share that of the key g, and all
//     versions that of v. A cancelled needle has that of c, volume (8), sequence (8).
//   - t epoch (8), index (8): an empty row: a covered mark, from cluster version 5 on.
package state
