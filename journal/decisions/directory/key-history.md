# How do S3 keys get a feed, recovery and erasure?

## Problem

After 50 S3 deletes the feed was empty and `recover --since` found nothing. `erase` of a taken-down key's IDs said `erased` while its overwritten versions remained.
The only record of a replaced object was its row in the garbage queue, which is ordered by time and gone after an hour. Its bytes stay for up to 30 days.

## Decision

A write commits a *version* and a *change* with its row. Both are in the key's range, so they need no second write, and survive whatever the row survives.

**Versions** are ordered by key, so a prefix costs only its own rows. An erasure deletes the keys first, which makes versions of everything, and then erases and removes the versions. It has no state of its own.
A version expires only on the evidence that an erasure needs. By time alone, a missing disk would make a later erasure report `erased` wrongly.
An overwrite with the same content leaves none, since its repeat links already cover the erasure, and clients that rewrite unchanged files would otherwise fill the table.

**Changes** are a queue that the home leader sends to its directory twice a second. It waits until both groups have the write: a cache that was purged earlier could refill from the other site with the old object.
The other leader sends a row that has stayed for 5 s, so a site that goes dark just after its response hides nothing. A takedown names its key in the directory's own record, because it must work during a cut.

| option (argued, none was built) | why not |
|---|---|
| names only in the delete history | An erasure would read 30 days of all tenants' records. |
| a link in the directory for each prefix of a replaced key | One directory would grow with the depth of all names, for good. |
| the gateway records a change before it responds | A second round trip for each overwrite, and a crash in between loses the entry. |
| sending changes with the name log, in each push | It is synchronous, but each site would record every change, and with many ranges a push is about one write. The directory paces calls above 2,500 a second. |
| publishing from the outbox, without rows | Reads of a key in the outbox go to the leader, and the other site has no copy to publish. |

## The cache

nginx blocks a purged ID with a file. A key can be written again, and is no valid file name. So its cache key has three random generations, which are cache entries themselves: of all keys, of its bucket and of itself.
A purge replaces one and reads it back. A slow fill is stored under the old generation, and a lost generation only causes a miss.

## Measured

All on three cores of a busy machine. The first two rows alternate the builds.

| case | before | after |
|---|---|---|
| `BenchmarkNameTable` with 60,000 new names, writes/s | 2,870; 2,768; 3,406 | 2,222; 2,463; 2,921 |
| `directory-scale.sh` with 40,000 deletes/s offered, committed | 36,400; 36,800; 38,000 | 38,300; 37,800; 37,300 |

The change and its removal thus cost 11 to 23% of the rate of writes, and nothing of their median latency of 44 ms. The highest rate of deletes was not measured again.

One run with a link of 20 ms: a delete was in the feed 0.2 to 0.5 s after its response. `erase --wait` of 100 keys with two versions each took 3.9 s, and 1.6 s beside 20,000 other overwritten keys.
5,000 such keys took 27 s, and one key with 2,000 versions 9 s. `recover` took 0.4 s for 100 keys, and 12 s for 3,000.

`TestSimulatedFeedOfNamesSurvivesTheLossOfEitherSite` fails without the other leader's publication. Its first failures were its own: a new cluster commits version 6 only after its start.

## Limits

- `recover --since` without a prefix reads all versions. The feed's names are ordered by time, but lag the writes.
- A delete frees the table's space only after 31 days.
- Making a tenant private outdates its keys in the feed, but not its IDs.
- The sites commit cluster version 6 up to half a second apart. A write that the later one orders in between has no change, although the other site may have sent `s-maxage`.
  So a leader remembers the tenants of its writes before the commit, and then outdates all their keys. It forgets them if it is replaced in between.
