# Lookups that touch only their own range

## Problem

With thousands of ranges, three things would not work. Every lookup also read its bucket's row, so one range would get all 700,000 a second. Listings, and lookups of multipart and empty objects, read the directory's
state in the member's own process. And five requests did work that grew with rows which they did not return. [The manual](../../../docs/design/names.md#cached-buckets) has the rules.

## Five scans

Each is one run on three busy cores, in a cluster of 2 x 3 nodes. The earlier figures are from another run, at `6e95e61a`.

| request | sizes | before | after | change |
|---|---|---|---|---|
| DeleteObjects, round trip of 80 ms | 100; 1,000 keys | 0.36; 2.4 s | 0.17; 0.19 s | one write for each home site |
| DeleteBucket, 20 ms | 1,000; 10,000 uploads | 2; 18 s | 0.16; 0.17 s | one page of aborts as a batch, and the rest by the collector |
| ListBuckets of one bucket | 2,000; 20,000 others | 25; 259 ms | 0.6; 0.6 ms | an index by tenant |
| interval of usage updates | 20,000; 200,000 overwrites | 5; 17 s | 5.1; 5.1 s | sums for segments of the garbage queue |
| `erasure-status` | 500; 5,000 equal writes | 1; 7 s | 0.04; 0.18 s | the directory follows the chain of links |

- The batch was first a recursive field of a write. The encoder's check of types overflowed its stack, so it is a method of its own, which an older member also cannot mistake for an empty write.
- Index rows that the gateway writes would need a backfill, and rules for restores and for older gateways. An index that each group derives needs none, but a command now reads one row for each bucket that it changes.
- A counter of queued bytes in the table would count a taken-down object twice, since only the directory knows its tombstone. A takedown in the middle of a long queue now reaches the usage late: 8,000 rows are read again every 5 s.
- Erasure still verifies every copy, so it stays linear in them, at 30 µs each instead of 1.3 ms.
- Not changed: the erasure of a key with open uploads scans all uploads of its bucket, because its group has only a hash of the name.

## Buckets

All but the chosen option were argued, not built.

| option | verdict |
|---|---|
| A long lease, as for tenants | A revoked policy would serve for up to 50 s after its acknowledgement. |
| Copy the settings' revision to every range | One write for each range of the bucket, a second row in every lookup, and still a lease for a gateway that dies halfway. |
| **A lease of 1 s, which a change waits out** | Chosen. Nothing is tracked. A change takes 1.1 s longer, and a busy bucket costs each gateway 1.3 reads a second. |
| The same wait for DeleteBucket | Its repeat would answer 404 without waiting, and CreateBucket would have to wait too. The range already has the fence. |

A lease that is checked only before the lookup is not enough: a slow lookup could return an object that was written after the bucket became private.

## Takedowns

| option | verdict |
|---|---|
| Follow all tombstones | Each member would hold 40 billion deletes in the end. |
| Ask the directory for each page | Exact, but its load grows with the listings. It remains the path without a lease, and before the commit of version 6. |
| Follow the marks, and trust them | A takedown also marks copies that it does not delete, and a restore replays marks and deletes separately. |
| **Follow hashes of the marks, and ask about matches** | Chosen. A takedown costs each member a few bytes, and a false match one call. |

Any tombstone used to hide a name. Now one without a mark does so only in rows from before an accepted loss, which is how such rows arise. Listings of those rows keep calling the directory.
The search for marks first raised `BenchmarkDelete` from 3.2–3.6 to 3.7–4.0 µs a needle. With a reused bitmap it gave 3.5–4.0, against 3.3–3.7, on a busy machine.

### A review

**The commit of version 6 stalled the group.** It scanned all tombstones on the Raft goroutine. The leader now reads them on its own goroutine, for half of the time, and each command stores the position.
These are three alternating runs of the commands alone, on three busy cores. `haystore-lab scale preload` wrote the state to a tmpfs: 2 million volumes, 1.8 GB, and no takedowns.

| build | the commit | afterwards |
|---|---|---|
| one scan | 1.73, 1.78, 1.74 s | |
| pages of 16 MiB | 0.35, 0.34, 0.34 ms | 86 commands of at most 0.2 ms, and 1.8 to 2.0 s of reading |

**A listing could miss an acknowledged takedown** for 10 s, and the manual had been weakened to say so. The other site's members were not awaited at all.

| option | verdict |
|---|---|
| Ask the directory for its version with each listing | Exact, but that is the load which the subscription removes. Not built. |
| Wait out the lease of 10 s | A takedown by name has 20 s for several calls. Not built. |
| **Wait out a lease of 3 s, in both sites** | Chosen. Members poll twice as often. A new leader does not know the earlier leases, so it waits for all of them. |

**A row's version did not identify the rows from before a loss.** An update, a completion and the reversion of an abandoned write each give old IDs a new version.
The reversion listed a key that was already hidden. The other two check the content first, so they needed a tombstone that arrives later, as from a store that a restore has skipped. Such rows now have a flag.
Rows that got their new version before the commit of version 6 lack it. Content that a known issue deletes without any accepted loss is listed too, though a read of its first part answers `NoSuchKey`.

## CPU time

`go test ./test/interfaces -run '^$' -bench SmallS3Reads -benchtime 1x` reads random objects of 15 KB, with 64 callers. CPU time is that of all processes.

The builds alternated on 8 cores of an idle AMD EPYC, three runs each. Both have leader leases.

| build | S3 read, µs | native read, µs | ratio |
|---|---|---|---|
| before the cache (the parent of `ac1fd14d`, with the benchmark) | 313, 241, 261 | 100, 79, 84 | 3.15, 3.04, 3.13 |
| `f88bd004`, which also keeps signing keys and the decoded `Meta` | 275, 238, 230 | 91, 81, 75 | 3.03, 2.94, 3.07 |

**The target of 2 is missed.** The three changes together gain about 3% of the ratio, which is barely beyond the noise; they were not timed alone. The cache is for the number of ranges, not for CPU time.
A profile before the last two changes, on three busy cores, gave the leader a quarter of the time: 40% of that read the rows and `Meta`, and 25% grew the stacks of new goroutines.
In a node, the call took 23%, authentication 12%, and growing stacks 11%, partly within the call. The next step is a call that starts no goroutine on either side, with a binary row.

## Tests

The simulator found each of three seeded bugs in all of three seeds. It cannot end a subscription's lease while the member still serves, because both groups share their processes. A unit test does that. Twelve mutations of the source each fail a unit test.

Its new check of takedowns failed 2 of 10 seeds at first, both with `returning-disks`. One site had run on old disks, and the other was rebuilt from it, so both directories had lost the takedown of an empty object.
The returned disks brought the row back to both sites, but the link only to their own. The other directory itself lacked it 14 s later, so the subscription is not the cause. It is [fixed](../../bugs/names/rebuilt-site-lists-empty-takedown.md).
