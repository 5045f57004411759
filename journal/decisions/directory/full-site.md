# A full site

**Problem.** The directory planned by counts of machines, and gave jobs and uploads the same last byte. In drills on `haystore dev` with tmpfs disks, a drain at 78% full or a dead node at 87%
ended uploads in both sites. `admin compact` gave up on 30 of 62 volumes, after 202 failed jobs. `NoSpace` counted as evidence that a needle was lost.

**Decision.** Package `directory/space` has one account for each disk, and [a limit for each kind of work](../../../docs/design/directory.md#space). Placement, the check of a drain,
rack violations, rebalancing and `status` all use it.

| question | chosen | rejected (argued, not built) |
|---|---|---|
| capacity | shards plus free bytes | the size of the file system: a laptop that is 96% full of other data would repair nothing beside 40 GB of free space |
| running jobs | the leader's grants, less the `BuildBytes` that the store reports | the grants alone, which count a running job twice |
| the store's reserve | two counters, of granted and of finished bytes | a mutex around the allocation, behind which appends would wait for a job's I/O |
| jobs without space | a backlog of their own | one backlog, in which 32 refused drains end the round before any compaction |
| refusal of uploads | the new code `SiteFull` | `NoSpace`, which version 3 also returns while stores restart |
| `drain --force` | may fill the disks, as it did before | the limit of 95%, which leaves no way to empty a failing machine |
| a rack without space | causes no violation | an audit that no wait can pass. The cost: the audit is silent about a crowded rack while the others are full. |

The limits of 95% and 99% are judgement, not measurements.

## Wrong guesses

The lifetime simulation found three. It has 32 nodes with disks of 10 and 20 TB, adds a rack at 90% full, takes three times the planned uploads, and then loses two large racks.
Each row is one run, and includes the rows above it.

| guess | result | change | result |
|---|---|---|---|
| Limits suffice. | While a new rack was busy, compactions filled old disks to 100%. | A job waits for a busy disk before it takes headroom. | fullest disk 96.2% |
| A fallback is needed only if an idle site has no room. | 349 volumes had no redundancy after two days, queued for the few disks below 95%. | They take their fifth fragment anywhere, at once. | none |
| The same suits degraded stripes that are due for erasure. | They used up the headroom, and the oldest delete still reached 43 days. | Reverted. Their repair goes ahead of the other degraded stripes. | all repaired 16 days after the loss, but **still 43 days** |

## The missed erase deadline

A daily list of the waiting jobs showed two causes of the 43 days. Both were in the scheduler.

1. The planner counted only the garbage of surviving data fragments. A stripe whose deletes were all in the lost fragment never became due, although its parity has those bytes. The model's deletes are consecutive, which makes that common.
2. Every repaired stripe has a fragment on one of the few new nodes. Its rewrite needs a slot there and five others at once, and a refused job goes to the end of its backlog, whatever its age.

| change (one run each) | oldest unerased delete |
|---|---|
| lost fragments count; the model also retries 32 refused jobs every half hour (not kept) | 36 days, and rising, when stopped on day 10 |
| lost fragments count; a purge that has waited a day goes first, with twice the slots | **29.5 days** after 16 days |

The second run first showed 91 days. That was the model, which took the blank target of an aborted job for a shard with every delete.

## The drill with mixed disks

Real processes, 1 MiB volumes, and the state 60 s after a node of site a was killed. Each row is one run on three busy cores. All sampled reads were correct.

| disks in MiB; lost node | build | small; large disks before | degraded stripes | failed jobs | gateways that take uploads |
|---|---|---|---|---|---|
| 6 x 48, 6 x 96, 87% full; large | `0bd3ce0` | 92-94%; 82-86% | 24 of 483 | 60 | **0 of 23** |
| | new | 86-87%; 85-89% | **163** of 480 | 0 | 23 of 23 |
| 4 x 48, 2 x 96, 2 x 192, 85% full; small | `0bd3ce0` | 95-97%; 70-76% | 169 of 326 | 52 | 15 of 15 |
| | new | 93-98%; 73-75% | 167 of 309 | 0 | 15 of 15 |

More stripes stay at five fragments: that is the price of the uploads. In the second fleet only two machines have space, and each stripe is already on them. `status` now says that its repairs and conversions need space.

The store's counters alone did not protect the reserve: its reading of the free space was up to 5 s old, and missed a file system that had just shrunk. Each build now reads it again.

## Limits

- After the two racks are lost, the purges meet `erase_deadline` by only half a day. Demotions and moves between racks still wait for the few nodes with space, some for all 16 days, and the flash disks stay full.
- The [check of a drain](../../bugs/directory/approved-drain-waits-for-space.md) reserves nothing, so a drain waits if other work takes the space.
- The compaction of a degraded stripe needs space for one compacted fragment on a machine outside the stripe, unless two replicas are smaller than its remaining fragments.
