# Seeks of background work and degraded reads

## Problem

[The aged benchmark](../tools/deciding-benchmark.md#baseline) misses 25 ms off-peak, where background work runs. After a holder's death, cold reads had a p99 of 200 ms
for 5 s, and of 100 during the repair, against a healthy 46. The guesses were that a decode first loads the stripe's indexes, and that repair takes too much of each disk.

## Where the seeks are

A temporary build logged each file operation with its callers. The table has the calls that do not continue the previous one, and the syncs, per hard disk and second, off-peak in `aged-steep` at 40.
Each column has two days of 14 disks on three busy cores, so the counts hold and the latencies do not. The days had different numbers of jobs and purges.

| work | before | after | change |
|---|---|---|---|
| clients' reads | 3.2, 2.6 | 3.1, 3.1 | |
| decodes, none of them needed | 0.23, 0.21 | 0.07, 0.10 | hedges that lose are delayed |
| scrubs: first read of a shard | 1.6, 1.1 | 1.4, 1.2 | |
| scrubs and read-backs: parity's trailer | 0.75, 0.58 | 0 | read with the area |
| fragments built | 0.24, 0.26 | 0.30, 0.31 | |
| their syncs | 0.71, 0.79 | 0.90, 0.93 | |
| reads for jobs, trial decodes and purges | 1.3, 1.6 | 1.5, 1.1 | merged samples; shared reads |
| their reads of parity checksums | 0.29, 0.21 | 0 | kept from the read-back |
| syncs for each purged shard | 5 | 4 | no last directory sync |
| removals | 0.10, 0.12 | 0.17, 0.07 | |

A read that arrives during a seek has about a 35% chance to exceed 25 ms, so one background seek a second makes 0.4% of the disk's reads late. By that estimate, scrubs cause 0.9 points,
builds 1.0, their sources 0.6 and purges 0.6, where the target leaves 2.1 in all. **The guess that purges dominate was wrong.** Most of these seeks are paid for each shard, and the benchmark's recent
fragments have 3 MB instead of 8 GB. In a real fleet only the seeks for each purged needle remain.

## Kept

| change | gain by itself |
|---|---|
| A shard keeps the last 4 KiB of parity checksums that it read. A purge invalidates them, so that its lost write cannot verify against an old checksum. | 2 seeks instead of 33 for 33 sequential reads |
| A data fragment serves equal reads of both parity holders from one disk read. The one that lags needs no seek, and catches up. | The second holder causes no read in the test. |
| A purge hands each run of blocks to the disk with `sync_file_range`, after the previous one has reached the platter. Index files do the same. | By the drive model, one sync held all reads for a seek for each of a real fragment's 47 needles. Not measured. |
| A purge does not sync the directory after its last index file. A patch does, or an old intent could undo it. | one commit in four, if another follows within 5 s |
| A trial decode merges samples within 1 MiB. | 2 reads of each image fragment instead of 5 |
| A gateway delays decode hedges to the latency of a holder that has beaten one, up to 50 ms, and halves that when one wins. | 60% fewer decodes, above |
| A decoder reads a fifth range only after three of its disk's read times. | 26 of 314 decodes after a kill, instead of 105 of 318 |
| Final index files and `ForgetAttempts` go through the disk queue. | below |

## Result

Both builds ran side by side on 32 vCPUs, which waited 150 s in 730 for their host, with their peaks at the same time. Pairs are the peak and off-peak of `aged-steep` at 40.

| build, day | image p99, ms | % above 25 ms | % on hard disks | TB a year | purges |
|---|---|---|---|---|---|
| `6b6cb9bf`, 1 | 24.9; 26.3 | 0.97; 1.30 | 17.1 | 461 | 28 |
| these changes, 1 | 25.0; 25.9 | 1.01; 1.20 | 16.1 | 440 | 34 |
| `6b6cb9bf`, 2 | 25.4; 25.6 | 1.06; 1.16 | 16.4 | 392 | 38 |
| these changes, 2 | 25.6; 25.5 | 1.14; 1.11 | 16.0 | 381 | 39 |

**The target is still missed, and the gain is within the spread of the days.** No day left a backlog. What stands in the way is one seek for each scrubbed shard and about eight for each built one, beside 16% of the reads on hard disks.

## After a holder's death

One of 8 nodes with one emulated hard disk each is killed under 25 cold reads/s per disk. The variants alternated three times, on three cores of a busy machine. These are the cold reads' p99s in ms:

| variant | healthy | first 5 s | during the repair |
|---|---|---|---|
| as built | 46, 46, 45 | 107, 131, 136 | 103, 86, 81 |
| every parity fragment keeps its indexes from its build, the best case of a preload | 49, 46, 45 | 159, 157, 112 | 94, 83, 77 |
| `max_share` of 0.04 instead of 0.25 | 53, 45, 46 | 127, 144, 136 | 85, 96, 97 |

Neither guess showed a gain. A log of the slow reads and the file operations then found these causes, all within 0.6 s of the kill:

- Each surviving disk closed about three write replicas, and wrote their index files at once, past the queue. Those syncs took up to 380 ms.
- Holders then predicted more than 50 ms, so gateways decoded around them, and refused decodes had already read some ranges.
- The decoders' quantile had no samples, so 88 of the first 120 decodes read a fifth range.
- If the dead node held hot needles, their decodes add 30 reads/s to each disk, because the test empties the page cache.

During the repair, `ForgetAttempts` rewrote 0.7 index files a second on each disk, also past the queue, and an eighth of the reads above 23 ms met one.

Single runs on three cores of a busy machine do not show a gain from the fixes. These are the cold reads' p99s in ms:

| build | healthy | first 5 s | 2 to 13 s after the kill | during the repair |
|---|---|---|---|---|
| `49531ac5` | 45 | 108 | 58 | 75 |
| paced index files and fewer hedges at the gateway; the dead node held hot needles | 47 | 163 | 60 | 70 |
| as built; likewise | 51 | 133 | 85 | 64 |

The repair stayed within twice the healthy p99, so it got no further pacing. The first second still misses that.

## Demotion

In `flash-40ms` at 110, a flash disk loses over 1% of its space a second, a job takes many seconds, and images need two in a row. Only the excess was demoted, so it grew until it equalled the uploads of that time.
These are single runs on 16 cores each, which were saturated: the dispatch lags were 15 to 64 ms, so they only rank the variants.

| an urgent demotion | jobs completed in 70 s | open volumes failed |
|---|---|---|
| as before | 18 | 155 |
| has twice the slots | 28 | 172 |
| that, stays urgent until the excess is gone, and moves fragments before it converts | 21 | 86 |
| twice the slots, stays urgent, and covers twice the excess | 112, of which 22 moved a fragment | 131 |

In all of them the fullest disk had used a third to a half of its free space before the first job began. Kept are twice the slots, twice the excess, and no yielding with room for fewer than four volumes.

That combination has not been measured.

## Rejected on paper

| option | reason |
|---|---|
| one parity holder encodes for both, and sends the blocks | It saves the same reads, but needs a new call, a cluster version, and memory on two stores at once. |
| merge a purge's neighbouring reads | A full-size fragment's deleted needles are far apart. |
| collect a disk's syncs for a common commit | about 0.05 points of all reads, none in a real fleet, and each job and purge would wait for seconds |
| pace by the reads' latency off-peak | The load is constant there, and each seek delays as many reads whenever it runs. |
| no scrub of bytes that clients have read | They are a few percent of a shard, and skipping them takes seeks. |
| keep every parity fragment's indexes in memory | It triples the indexes' memory. A purge already loads them for good, which the sizing does not count. |
