# Tests of version 4's release, and of the fixes of version 5

Three models each tested `45d35b1d`, `006f01aa` and `0e006b19`, and 23 others the fixes. Their finds are under [bugs](../bugs/README.md). Many of the later finds were regressions of a fix, and most of those needed no fault.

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

## Two cores

The README's test command ran once at `0e006b19` on two cores, with priority over a busy machine. Every package passed, in 82 minutes; the slowest, `test/recovery`, took 46 of its 60.
`test/upgrade` was run separately afterwards, because a cleanup of the build cache had broken its compilation. It passed in 15 minutes, which are not in that total.

## Gaps in the tests

- The clocks of the simulator and of `test/faults` have no boot ID.
- Tests on clusters wait for the name tables, so none meets an S3 request before they start. A tester tried that on 96 new clusters, without a wrong answer.
- The test of repeated PUTs' links stubs `CommitLinks`. That of a purge without space does not run the loop that grows the reserve.
- Still relaxed: `TestBacklogOfRetriesKeepsGoodputAndDrains` has 20 s instead of 10, and `TestTombstonesOfAnEmptiedVolumeReachARestoredDirectory` accepts either queue of reports.
- The directory's model accepts the removal of a degraded stripe with four or five witnesses, as its compaction needs. It counts neither lost nor corrupt fragments of the removed stripe.
- The known issue of old register logs has a test only for three old logs. `TestS3API` does not use the default `max_object_size`.

## Leads

*Seen* means on real processes, without a diagnosis. The others come from reading.

| area | lead |
|---|---|
| names | Seen: with stalled disks on all of the other site's members, reads of keys that are being written wait up to 10 s, and once others exceeded 3 s. |
| names | A gateway's crash between a takedown's abort and its record of the late parts loses their IDs, if the key has no object. Seen: under a leader of version 4, and for an empty object, a repeated takedown says `never_issued`. |
| names | During an upgrade, an old build sees no `SenderOrigin`, and may report a false rollback. |
| registers | `findWinner` does not know whether a register's name is unique, so after two old logs it could rewrite a stale value of a signed path. A key's expired remote copy blocks its next one. Remote copies use the other site's capacity. |
| registers | Seen: a directory that is rebuilt before any node has a register layout records a loss of the site, and refuses half of all new keys. |
| store | A restart forgets that a purge has released the reserve, which may then not grow on a full disk. With an ambiguous salt, a record inside a damaged needle's content could be indexed. |
| directory | Seen: an I/O error on a member's disk ends it with a panic. It restarts correctly. |
| substitution | The audit of `substitute-site` has 15 s, so a large fleet with many unconfirmed shards may need `--force`. |
| fleet | `findFault` ignores the peers beside one faulty disk, an examination queues a job again at the end, and a demotion has no fallback to replicas. These only delay work. |
| fleet | Seen: with a node lost, the search for abandoned parts kept failing with "needle is unreadable". With two holders down in a full site, 48 of 231 deleted objects outlasted the deadline. In one full site, 615 of 757 repairs failed. |
| fleet | Seen: during an upgrade, a new leader repeats a parity measurement that old stores answer with zero. From reading, `HasSoleReplicaOn` counts a replica on a disk that is down. |
| erasure | The first attempt of a repeated part that was aborted under another key is not linked to an equal object. |
| erasure | Seen: two duplicates of a keyed upload stayed live through a site's restart, and so did one failed upload. Five erasures stayed `pending`, for tus chunks or an empty object with an equal checksum. |
| balancers | Seen: with one gateway paused in each site, a few image reads through HAProxy waited for the whole pause of 6 s. |
| erasure | Seen: `confirm-destroyed` of a removed node needs `--only-site`, which the manual omits. |
| restore | A new gateway that loses its first heartbeat's response can cause a false refusal. |
| gateway | Without a spool, unread S3 responses still hold their memory. |
| clients | Seen: the nginx cache answers conditions and ranges on an empty object with 200 or 416, unlike a gateway. The import fails on a key with `‛`. |

Never staged: a real power loss during a substitution, faults during a purge of several batches, copies above 4 GiB, and the resumption of a real VM.
