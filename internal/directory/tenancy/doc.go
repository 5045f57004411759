// Package tenancy serves a directory's tenants, credentials and usage. See docs/design/tenancy.md.
//
// # Usage
//
// Each event is counted once:
//
//   - Upload: the gateway's outcome report has sums for ranges of needles, which count when the volume's settled count
//     passes them.
//   - Crash of a gateway: the leader does the same from the unreported needles' headers.
//   - Delete, in either site: its ID is subtracted only if the needle had no earlier tombstone.
//
// A delete only adds its IDs to a replicated backlog. Twice a second the leader reads their volumes' tombstones and
// commits which IDs are repeats, so the usage lags high. Folds and a recount's pages wait for that. While either site's
// backlog has 32 MiB, about 1.4 million IDs, deletes get 429.
//
// An unfinished upload holds a settled count back, so each report also sums the gateway's objects beyond its counts.
// The leader keeps those sums in memory.
//
// Every 5 s the leader adds them to the unexpired counters, subtracts the objects without a tombstone in the name
// table's garbage queue, and commits that together with the other site's sum. That one is an estimate once it is 30 s
// old. A rebuilt or restored directory starts from the sum that the other site or the backup has. While its reports
// fail, a gateway subtracts their uploads from what a quota has left.
//
// A recount reads every header, one volume at a time, into a second set of counters. Uploads and deletes behind its
// cursor change both sets. The delete of an object that no report has added yet keeps a record until that report, and a
// recount applies those records as it leaves a volume, so it waits for no writer. It starts two minutes after the
// counters are found incomplete, or the objects of unknown effect exceed 0.5% of the site's. It takes months for
// billions of objects. Those objects are also summed by tenant, which only marks that tenant's figures as an estimate.
package tenancy
