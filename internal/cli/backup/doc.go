// Package backup saves the part of the directories that the stores cannot supply (keys, volumes and tombstones),
// and restores it after both directories are lost. docs/operate/disaster-recovery.md has the runbook.
//
// A backup is a gzip stream, whose checksum and length reveal damage and truncation, of JSON values: one Header,
// then any number of metadata.SyncRecords and of tablePage, then an endPage. Placement is not in it, because the stores report their shards.
//
// # Format
//
// A gzip stream of JSON values, so zcat shows it. The first has the format version, the cluster, the start time, the
// MAC keys, the cluster version, the directories' incarnations and versions, and the nodes' addresses. Each further one
// is a page of volumes, skipped stores, disks, delete records, links to copies, or tombstones (portable Roaring, in
// base64) with their times. Further gzip members have pages of the name table's rows, as CBOR in base64, with their
// range's FirstKey and EndKey. The last lists what the backup may lack. Format version 2, which cluster version 5
// writes, requires the last, and also has the table's tombstones and its highest version. A range's last page lists
// those that the other site had not confirmed, in the optional UnconfirmedRows. A file of format version 1 and cluster
// version 4 without rows is incomplete. A backup has no placement, because the stores report their shards. A restore
// verifies the whole stream's checksum first.
package backup
