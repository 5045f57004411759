# Wider checks in the simulator, and what they found

## Problem

Two of 2,254 seeds failed without a known fix. Signed URLs, token scopes, the delete log, the effect of a takedown and the erasure of expired objects had no check, and the oracle
did not know the parts of a large object. A simulated hour took 250 s, against a target of 60.

## Findings in the product

| symptom | cause | fix |
|---|---|---|
| A surplus shard with a deleted object stayed. | The leader examines a disk's volumes when two snapshots of its condition differ. The disk registered while its node still counted as down. The planner saw it as unreachable, and its first snapshot, 107 ms later, as available. | Planner inputs count as observations too. An earlier rule for the same race in drains is removed. |
| A removal left a site with one intact replica. | A job's read-back of its new shards counted for the first attempt at removal. That came 17 s later, after an outage in which one was damaged. | It stops counting once the removal waits for a store. A time limit was rejected: a backlog of removals would cause verifications, which lengthen the backlog. |
| One volume was compacted 760 times in six minutes, and no output was removed. | An unreachable shard had garbage and the only copy of a needle, so it stayed in the layout after every job. | Only garbage on available disks starts such a job. |
| A deleted object's bytes stayed in a gateway's spool file. | The unlink is not synced, so a power loss can undo it and keep the bytes. | The gateway removes the file when it starts. |
| A valid upload URL got 403. | It was signed with a rebuilt directory's key, which a paused gateway had not learned. | The gateway fetches the keys before it refuses a signature. |
| An upload URL took a second object after crashes. | Known beforehand; see [upload-registers.md](../gateway/upload-registers.md). | Registers are logged. |

A fix usually changes the schedule before the failure, so a seed that then passes proves nothing. The first and third fixes were confirmed by enabling them only from the failing second, or for the failing volume.
Each fix has a unit test.

## Mistakes of the checks

- A fault destroyed every copy of one part of a large object, which looked like a violation of P1. The oracle now reads manifests, so parts are both protected and checked.
- The load recorded two concurrent uploads only when both had ended. For 15 s the faults did not know that the first was acknowledged.
- An expired object answers 404 before its signature is checked, and an expired URL answers 403 before its size limit is.
- A disk stays contested, and so unwritable, while the former holder of its clone is stopped.

The simulated operator used to run `accept-loss` on any unconfirmed volume once some disk had vanished. The plan was to narrow that to the disk's volumes. But 45 seeds of only clones,
lost disks and old disks passed without it, so it is gone.

## Replay

Go hashes a pointer key by its address, so one new map in the product could have made the test of replays flaky. The overlay now gives all pointer keys one hash, which replaces its special case for contexts.
The hash function takes 2.5% of the time. Then 24 of 24 seeds had equal digests on 32 cores, and on 2 cores with a lower limit on descriptors.

## Speed

The machine was fully loaded by other work, so the builds of each row ran at the same time. The figures are CPU seconds per simulated hour, for seeds 1 to 3 without faults.

| change | without | with | kept |
|---|---|---|---|
| Pebble's in-memory file system no longer copies the whole write-ahead log at each sync | 248 | 214 | yes |
| huge pages for the heap | 214 | 197 | yes |
| no curve arithmetic or ML-KEM in TLS handshakes | 152, 134 | 129, 123 | yes |
| a connection reuses its deadline's timer | 141, 118 | 129, 123 | no |
| `GOGC` of 600 instead of 200 | 129, 123 | 152, 128 | no |

The timer change first seemed to cost 25%. The seeds had drawn another request rate, because the load was drawn after the cluster's start. It is now drawn before.

In the profile of a one-hour run, listing the live objects from the whole history took 11%. The list is now incremental.

## Speed

A default seed simulates 278 s in 14 s of CPU time. An hour (`-seed 2 -duration 1h`) takes 99 s on an idle AMD EPYC core; the target is 60 s.
[The journal](simulator-coverage.md) describes the bugs that earlier seeds found, and [two issues](../../reviews/unexplained-failures.md#new-seeds-of-the-simulator) that failed 4 of 459.
