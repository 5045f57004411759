# Migration from a live S3 bucket

## Problem

The manual advised `rclone sync`. Repeating it after a cutover restored a deleted photo and deleted a new upload, since it cannot tell which side is newer.
It also reset `Last-Modified`, and copied 45 objects a second with its defaults.

## Recording a delete

| option | outcome |
|---|---|
| the table's tombstones | Rejected, although they were the plan. The reversion of an abandoned write leaves a tombstone where the peer has no row, so a rollback during a copy would hide that key for good. They also outlive their bucket, and a listing would need a lookup for each key. |
| a flag in the object's own row | Rejected. Every condition, listing and common prefix in the table would have to skip such rows. |
| a second row, written by the delete's transaction | Chosen. The table needs no change, and a listing scans the markers in order. The price is the name in clear text until `source clear`, and a row in a full table. |
| one marker for an erased prefix | Not built. Each lookup would have to read all ancestors, which lie in other ranges. The source does not change, so listing it gives all keys. An erasure of a prefix therefore needs the source. |

## Ending a migration

A copy is conditional on the absence of a marker, and `clear` removes the markers. So a paused gateway could bind a deleted key afterwards. The fence of a bucket's deletion already stops such writes.
My first version fenced before it changed the bucket's row. A write that meets a fence changes that row too, so on a busy bucket `clear` would have kept starting over. With the fence afterwards,
a delete without a marker could precede it. So the verification fences the copies, and `clear` needs that fence.

After the verification no request calls the source. An outage of the source then fails nothing, before the operator takes the last step.

## Partitions

Splitting the key space at midpoints would list in parallel, but is right only if the source lists in byte order. Otherwise both the copy and the verification skip keys, and `clear` loses them.
So each pass follows the source's own pages, one at a time, and only the copies are parallel.

The verification is no separate mechanism: passes repeat until one has nothing to do.

## Reads

- A read does not store the bytes that it streams. It queues an ordinary copy, so there is one path that stores, and a cut or a slow table cannot delay a read. That costs a second transfer and a listing for each key that is read before the backfill reaches it.
- The 404 of a HEAD has no body, so a deleted source bucket would look like absent keys. Every lookup is a GET.
- ACLs are copied only on request. A source may block the public ACLs that its objects still have, and copying those would publish them.

## Speed

`BenchmarkBackfill`: 2 x 3 nodes on tmpfs, a link of 20 ms, objects of 15 KB, and a source that answers after 20 ms. The PUTs have 768 closed-loop callers. A backfill's time includes its verification.

| machine, objects, image reads/s | build | PUTs/s | backfill/s | ratio | reads' p99 in ms, beside PUTs and the backfill | ratio without reads |
|---|---|---|---|---|---|---|
| 3 cores of a busy one, 24,000, 200 | `20bf7d0e` | 2,189 | 643 | 0.29 | 204, 14 | |
| the same | batches | 2,426 | 900 | 0.37 | 136, 12 | |
| the same, busier | `ec572acc` | 1,167 | 375 | 0.32 | 286, 20 | 1.44 |
| 24 quiet cores, 100,000, 1,000 | `ec572acc` | 6,264 | 4,226 | 0.67 | 48, 23 | 1.16 |
| the same | `ec572acc` | 6,921 | 4,763 | 0.69 | 46, 22 | 1.12 |

A third quiet run, and all three of `20bf7d0e`, exceeded the time that I had allowed them (85 and 55 s), so only the busy machine compares the two builds.
The second build binds copies in batches, scans ahead of them, and has 384 in progress instead of 128. I did not measure those changes alone.

The goal of 0.8 beside reads is missed. The backfill is faster than PUTs while nothing else runs, so the limit is the pacing of batch traffic, which keeps ordinary requests' wait for the CPU at 2 ms.
Its rate also starts low: on 3 cores it took 7 s to reach 1,000 copies a second. The verification of `20bf7d0e` compared about 12,000 keys a second there.

`BenchmarkMigrationUnderTheMix` ran three times on 8 quiet cores, with two killed gateways and a cut of 8 s. Of 52,148 requests without retries, and three audits of 40,000 keys, none was wrong and no read failed.
726 writes were refused during the cut or within 5 s of its end, and no other.

## Checks

The simulator's kind `migration` found `copy-ignores-deletion` and `listing-shows-written-key` with its first seed.

With SeaweedFS 4.18 as the source, 2,209 keys kept their ETags, sizes and times, and the way back moved only the one new key. It lists `a/b` before `a-b`, so one listing with pages of two omitted `a/` until the verification.
It answers a GET of a directory with 200 and no ETag, which gets 503. No run used Amazon's S3.

A takedown of an uncopied key first needed the name table, and so the link. It now begins with a record in the directory, as for an empty object. A copy could bind the key in the other site before that record arrives, so each batch of copies first asks both sites. That costs it a link round trip; the backfill's speed was not measured again.
