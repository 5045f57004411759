# Tests of version 4's release, and of the fixes of version 5

Three models each tested `45d35b1d`, `006f01aa`, `0e006b19` and `7d5e6d88`, and 30 others the fixes. Their finds are under [bugs](../bugs/README.md). Many of the later finds were regressions of a fix, and most of those needed no fault.

## Recorded runs

| build | load | result |
|---|---|---|
| `45d35b1d` | 1.03 million requests, 155 faults, power losses included | no lost data, wrong bytes or undone delete |
| `7ef0fd7d` | the AWS CLI, boto3, rclone and restic through both balancers, 59 faults | none of 4,235 files differed |
| `697683ea` | 84,595 S3 requests with kills, pauses, cuts, rollbacks and a rebuild | one wrong `InvalidPart`, probably [a known bug](../bugs/names/s3-read-misses-earlier-read.md) |
| `697683ea` | two rolling upgrades from `45d35b1d`, 12,157 requests with tenants' keys | none failed |
| `2f7e80d2` | 224,000 requests, 54 faults | no disk had the bytes of an `erased` object |
| `789b1bf6` | a rolling upgrade and a rolling restart, 2,151 S3 writes | none failed at a running gateway |
| `006f01aa` | 929,386 requests, about 220 faults with torn sectors and rollbacks; each of seven runs ended with the loss of a site plus a machine | no lost data, wrong bytes or undone delete. The machine was too busy to judge availability. |
| `006f01aa` | clusters filled to 92 to 98%, 106 random drains, losses and restarts | all 9,853 IDs were right without either site plus any one machine |
| `8dfed2f8` | 151,000 S3 reads under kills, pauses and cuts | older values during an election, since fixed |
| `0e006b19` | 1,369,893 requests, 219 faults, 69 of them power losses; six of seven runs on XFS; each ended with the loss of a site plus a machine | no lost data, wrong bytes or undone delete. Availability was not judged. |
| `0e006b19` | 77,550 boto3 operations, 2,345 tus uploads and the S3 programs through both balancers, 127 faults | no wrong answer |
| up to `0623424f` | 157,000 requests, 65 faults, aimed at the registers | no second ID. Two false `erased` are attributed to an old disk that the harness restored before its scan. |
| up to `c3d2ac54` | 792,220 requests, 94 faults; each of three runs ended with the loss of a site plus a machine | no broken promise, once two copies with an error in their 200 were counted as failures |
| `7d5e6d88` | 712,838 recorded events, 289 faults, 41 of them power losses; each of 13 runs ended with the loss of a site plus a machine | no lost data, wrong bytes, undone delete or false `erased`. Availability was barely judged. |
| up to `a70eb50b` | 379,000 requests, 49 faults | no broken promise; seven pending erasures and one live duplicate were not examined |
| up to `5d5f9790` | 403,000 requests with power losses, full disks and two rolling upgrades from `45d35b1d`; each of eight runs ended with the loss of a site plus a machine | no broken promise. In the upgrades, 2 of 22,542 requests got the usual 503 for a tus `DELETE` during a completion. The record omits the clients, balancers, restores, clock steps and corruption. |

## Two cores

The README's test command ran once at `0e006b19` on two cores, with priority over a busy machine. Every package passed, in 82 minutes; the slowest, `test/recovery`, took 46 of its 60.
`test/upgrade` was run separately afterwards, because a cleanup of the build cache had broken its compilation. It passed in 15 minutes, which are not in that total.

## Gaps in the tests

- The clocks of the simulator and of `test/faults` have no boot ID.
- Tests on clusters wait for the name tables, so none meets an S3 request before they start. A tester tried that on 96 new clusters, without a wrong answer.
- The test of repeated PUTs' links stubs `CommitLinks`. That of a purge without space does not run the loop that grows the reserve.
- Still relaxed: `TestBacklogOfRetriesKeepsGoodputAndDrains` has 20 s instead of 10, and `TestTombstonesOfAnEmptiedVolumeReachARestoredDirectory` accepts either queue of reports.
- The directory's model accepts the removal of a degraded stripe with four or five witnesses, as its compaction needs. It counts neither lost nor corrupt fragments of the removed stripe.
- `TestOnlyHolderOfANeedleIsUnsafeToRestart` passes if no other replica counts, or if tombstones are ignored.
- `TestS3API` does not use the default `max_object_size`.

## Leads

*Seen* means on real processes, without a diagnosis. The others come from reading.

| area | lead |
|---|---|
| names | Seen: with stalled disks on all of the other site's members, reads of keys that are being written wait up to 10 s, and once others exceeded 3 s. |
| names | A gateway's crash between a takedown's abort and its record of the late parts loses their IDs, if the key has no object. Seen: under a leader of version 4, a repeated takedown says `never_issued`. |
| names | Seen: a key with U+0001 breaks DeleteObjects and boto3's CreateMultipartUpload, because XML 1.0 cannot hold it. |
| registers | Remote copies use the other site's capacity. |
| directory | Seen: at a load average of 129, an overloaded leader missed heartbeats for 25 s. On 200,000 volumes, the count of usage took over 90% of the time to apply deletes. |
| store | Seen: the salvage of a file with one damaged needle reports two missing ones, although the other objects are readable. |
| substitution | The audit of `substitute-site` has 15 s, so a fleet with over about 750,000 unconfirmed volumes may need `--force`. |
| fleet | `findFault` ignores the peers beside one faulty disk, an examination queues a job again at the end, and a demotion has no fallback to replicas. During an upgrade, a new leader repeats a parity measurement that old stores answer with zero. These only delay work. |
| fleet | Seen once: 615 of 757 repairs failed in a full site. Five further full sites had no failed repair. |
| fleet | The rewrite of a stripe that has lost a data fragment may stall if the reserves are full. A stripe that was built without a lost needle can lose the one fragment that records this, which would block a drain. |
| fleet | If both replicas leave a volume with an accepted loss, its kept stripe serves it again, and `remove-node` no longer guards those fragments. |
| erasure | Beside a degraded stripe in a full site, a damaged replica keeps its deleted bytes until the repair, and intact ones can raise a false `HaystoreErasureOverdue`. |
| erasure | Seen: a failed upload stayed live, and some erasures stayed `pending`, for tus chunks or an empty object with an equal checksum. |
| restore | Seen: the gateways of a substitution under version 4 make a restore ask for `--accept-incomplete` without need. A backup of version 4 restores without the later S3 writes, with a warning and exit code 0. |
| restore | Seen: if a restore needs `--accept-incomplete` anyway, its warning of abandoned S3 writes comes last in a long message. |
| gateway | Seen: in nearly full sites, some uploads of 2 to 3 MB got `unavailable` instead of `site_full`. Once, a chunk of a tus upload that a cut had interrupted stayed readable after its object had expired. |
| gateway | Seen: one last tus `PATCH` took over 8 s under a paused leader, and one upload ended 5 s after an overload. |
| balancers | Seen: HAProxy's goodput in a CPU overload ranged from 28% lower to 24% higher after `bfe3a045`, on a busy machine. |

Never staged: a power loss during a purge of several batches, copies above 4 GiB, and the resumption of a real VM.
