# Tests of version 4's release, and of the fixes of version 5

Three models tested `45d35b1d`, three `006f01aa`, and thirteen others the fixes. Their finds are under [bugs](../bugs/README.md). Many of the later finds were regressions of a fix, and most of those needed no fault.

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

## Gaps in the tests

- The simulator's kind `returning-disks` is not in CI. Its clocks, and those of `test/faults`, have no boot ID.
- Tests on clusters wait for the name tables, so none meets an S3 request before they start.
- The test of repeated PUTs' links stubs `CommitLinks`. That of a purge without space does not run the loop that grows the reserve.
- Still relaxed: `TestBacklogOfRetriesKeepsGoodputAndDrains` has 20 s instead of 10, and `TestPartsOfAFailedUploadKeepItsRepeatPending` kills no gateway within a part.

## Leads

*Seen* means on real processes, without a diagnosis. The others come from reading.

| area | lead |
|---|---|
| names | Seen: DeleteBucket took 36 s for 200 keys whose takedown was pending, and the takedown could then no longer print their IDs. Listings check only a key's first part for a tombstone, without a barrier. |
| names | Seen: `status` shows names as `UNAVAILABLE` if only the leader's table has stopped. S3 writes failed for 12 s after a directory's pause. A self-copy of an empty object could undo a change of metadata. |
| restore | Seen: a backup from before an earlier restore was refused for a missing key, perhaps that of an empty volume. One from soon after a substitution needs `--accept-incomplete` without cause, as does one of a new cluster that loses a site before its tables have merged. |
| restore | A gateway that joined since the backup and was then disabled, or that died before a rebuild, may go unreported. |
| erasure | Seen: `purge-reserve` shrinks while a disk stays full. `ReplicateLoser` shares a gateway's limit of 20,000 withdrawn objects. |
| names | If the response to a takedown of S3 keys is lost, its repeat says `never_issued`, without the IDs for `erase`. An overwrite during a cut could lose them too. One undeletable ID fails its whole batch of garbage. |
| erasure | Seen: a chunk of a finished tus upload, and objects of uploads that got 409 or 422, were live after a load. [One cause](../bugs/uploads/substitution-keeps-duplicate.md) of the 422 is fixed. |
| substitution | Seen: `accept-loss` in a substitute does not end while the survivor's holders are down. A passive standby's node in `--url` can take an administrative request, which fails. |
| substitution | `init standby` copies tokens that may have been rotated. `MayPeerHoldAny` ignores a needle that the peer can only decode. |
| substitution | The audit of `substitute-site` has 15 s, so a large fleet may always need `--force`. |
| names | `If-Match` with the old ETag probably succeeds on a key whose content is deleted. |
| names | Seen: with stalled disks on all of the other site's members, reads of keys that are being written wait up to 10 s, and once others exceeded 3 s. |
| gateway | With a full or hung spool, two stalled XML bodies could block other tenants' large deletes. |
| gateway | Seen: direct reads were redirected five times in a row. |
| erasure | `parseCopyIDs` is quadratic in a content group, which each failed PUT of the same content extends. |
| fleet | `drain --rack --wait` waits for unregistered nodes; `safe-to-restart --rack` after a rebuild was not staged. |
| clients | rclone copies up to 4.656 GiB in one request, which exceeds `max_object_size`. |
| clients | Seen: without retries, `aws s3 mv` of version 2.36.47 exits with 0 and moves nothing if the connection of a long copy closes. |

Never staged: a difference for the background comparison of names to find, power loss during a substitution, XFS, and the resumption of a real VM.
