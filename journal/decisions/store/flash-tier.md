# The flash tier

## Problem

On emulated hard disks, `973e8bc` spends 130 ms of disk time on an upload whose four copies transfer in 7 ms. Its upload p99 is 302 ms
at the production peak, against a limit of 70.

## Design

A flash disk is an ordinary disk with a class. Placement prefers it for write replicas, and the existing jobs move volumes off it. No
durability rule, file format or replicated command changes. The alternatives were rejected on paper.

| choice | alternative | reason |
|---|---|---|
| the class travels in heartbeats | store it in the directory | no new state. A new leader lacks it for a second, so a volume placed then ends at 1 GiB, like any fallback |
| a fallback volume ends at 1 GiB | seal it when flash has room again | no new cause of sealing, and no failed append |
| demote the oldest volumes below 25% free | demote by age | reads stay on flash as long as possible at any upload rate |
| demote into a stripe even if the volume is busy | replicas first | one rewrite, and four disks share the reads instead of two |
| no compaction on flash | the usual 20% threshold | a quarter of the objects are deleted young, so nearly every volume would be written twice |
| at most 32 open volumes per flash disk | no limit | a few flash disks in a large site would take all its uploads |

The demoter keeps its chosen volumes until their shards are gone, and counts them as free space unless they are degraded or their job has failed. It
therefore lists a disk's volumes once per demotion, and one stuck volume blocks nothing.

## Result

| at 21 requests/s per disk | read p99 | upload p99 | hard disk write time per upload | scrub |
|---|---|---|---|---|
| `973e8bc`, idle machine | 44 ms | 302 ms | 150 ms | 4 MB/s |
| the tier alone, busy machine, 30 s, before any volume had to leave | 31 | 74 | | 3 |
| with the disk queue, idle machine, steady state | 28.5 | 40 | 13 to 17 | 17 |

Flash takes 1.08 bytes per byte stored, with ext4's journal. One flash disk was filled, stalled or failed in three runs each: no request of the load failed.
After one dead disk, the read-back of all objects, which never retries, stopped at a 503 for a clip. [Its probable cause](../../measurements/production-benchmark.md#a-503-after-a-dead-flash-disk) has been removed.
