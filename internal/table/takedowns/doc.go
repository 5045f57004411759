// Package takedowns tells a member of the name table which objects are taken down, through calls to its site's directory.
//
// Each directory derives a log of takedowns from the marks and links that it commits. Every member follows it by long
// polls, and keeps a 32-bit hash of each needle, under a lease of 3 s. It asks the directory, once for a page, only
// about these needles:
//
//   - those that match a hash;
//   - all of them while it has no lease, so a listing or a lookup of a multipart or empty object gets 503 if the
//     directory does not answer;
//   - those of rows from before an accepted loss of names, whose objects may be deleted without a takedown. An update,
//     a completion or a reversion that keeps such IDs flags its row.
//
// A takedown is acknowledged for a site once each of its members has it or has no lease. So it waits for up to 3.1 s
// after a member's failure or an election. After the commit of cluster version 6, the leader logs the earlier takedowns
// in the background, 16 MiB of tombstones at a time, and grants no lease before it has finished. After each election
// and each cut, a directory resends its takedowns of empty objects to the other, which may have been rebuilt from old
// disks.
package takedowns
