# Failures that had no explanation, and tests that had never failed

A model repeated them at `69aad90` and just after it, on 32 cores with a load average of 130 to 410.

## Scripts that failed once

| script | repeats | cause |
|---|---|---|
| `upload-outlasts-ttl`: 503 | 4 of 15 failed | [A bug](../bugs/time/expired-append-is-repeated.md), which is fixed. |
| `leader-clock-ends-trash`: a delete got 503 | 7 of 8 failed on one core | The script deletes while no node of the other site runs. Gateways [refuse that](../../docs/reference/failures.md#link) after 0.9 s, as at `4475eda`, so it passed only if its deletes ended sooner. Deletes now need only the directories (`TestDeleteNeedsNoNodeOfTheOtherSite`). |
| `probation-defeats-hedging`: uploads of 2 s | 3 of 8 failed on two cores | Starved stores took 200 to 500 ms per append, and the hedge waits for a multiple of that. In the worst run no hedge began within the pause of 5 s, and 318 of 700 uploads got `overloaded`. |
| `hung-disk-blocks-later-scrubs`: no needle in the image | 2 of 2 with a slowed FUSE disk, and none without | The volume was on the two other stores, as it should be. |
| `corrupt-member-table-undoes-deletes`: block not read | 0 of 12 | Not established. The store picks one of five members at random, and took 1 to 21 starts. Chance alone exhausts the 30 starts once in 800 runs. |

## Unit tests

| test | outcome |
|---|---|
| `TestFailedCheckKeepsAnEarlierCallsObject` | The inferred race is real. With random delays in the fake gateway, a hedged read took the injected fault in 35 of 250 runs, with the original message. None of 250 failed without hedging. |
| `TestProposersAgreeDespiteTheLossOfOneHolder` | [A bug](../bugs/uploads/contended-register-stays-on-two-holders.md), which is fixed. |
| `TestHungTargetEndsTheJob` | [A bug](../bugs/store/failed-job-commits-its-shard.md), which is fixed. |
| `TestPartsAreInUseFromTheirAppendToTheEndOfTheUpload`: one 503 | Not reproduced in 150 runs on two busy cores. |

## Earlier runs

Their logs are lost, so only a repetition can show a cause.

| failure | attempt |
|---|---|
| [`safe-to-restart --wait` hung](../decisions/store/seal-quorum.md#a-hang-that-was-not-reproduced) | The suspected cause does not apply to this build: it approves while another of the three nodes is on probation. `TestRunbookRollingRestart` passed 5 of 5 runs. |
| [A simulated node refused connections for good](../decisions/testing/simulator.md) | It did not recur in over 500 seeds. |
| [The first load on a cold cluster](../measurements/scaling-runs.md) | 2 x 40 local nodes missed 8% of 3,000 requests/s, and none of 200/s right afterwards. So they recover; 2 x 500 were not run. |
| [Failures on 2 x 500 separate machines](../../docs/reference/scaling.md) | Not reproduced at `fe31f6b` by `scripts/large-cluster-faults.sh` on 2 x 40 local nodes. No request of the generator failed with 5% of the nodes paused or killed, or a rack killed, and the history had no violation. With 3,000 requests in each phase, the run could miss the original rates. The script had called `haystore history`, which is a command of `haystore-lab`. |
| [153 timeouts](../measurements/scaling-runs.md), [1.9% failed reads](../decisions/store/background-pacing.md) | Not run: they need separate machines. |
| [66 failures with one slow store](../decisions/gateway/gray-store.md) | None in four runs of `BenchmarkStoreFault/slow-network` at `fe31f6b`, with a quarter of the original load. `probation-defeats-hedging` above shows how a lack of CPU can cause such failures. |
| [A 503 after a dead flash disk](../decisions/store/flash-tier.md), [three after a power loss](../measurements/power-loss.md) | `TestVolumesStayOnFlashUntilADiskIsLost` and `TestPowerLossLosesNothing` each passed 5 of 5 runs. They have less load than the original runs. |
| `haystore bench --rate 1000` timed out, and a node exited, on two cores | Not reproduced in one run. It ended after 41 s with one 503 and a median of 3 s, because those cores served about 540 requests/s. |
| [5% failures after an overload](../decisions/gateway/limiter.md) | None in three runs of `BenchmarkOverloadAtCapacity/once` at `fe31f6b`, with the nodes on three shared cores. |
| [An error in a dark site](../decisions/gateway/dark-site.md) | None in one run of `BenchmarkScreensInDarkSite` for each front end at `fe31f6b`, with 21 screens/s. |
| [Failed removals in the simulated fleet](../decisions/directory/control-plane-cpu.md) | Reproduced on 2 x 60 simulated nodes. All 774 failed because such a node does not serve `InspectShard`, which a removal needs for its proof. |
| Failed uploads in two closed loops, 414 "fenced" warnings, [exits of members](../decisions/directory/size-limits.md) | Not examined. |

## Tests that had never been seen to fail

Each fix was undone by a mutation.

| fix | outcome |
|---|---|
| the lookup that outlives its dial, the rank of a store on probation, `isUnconfirmedTail` | The tests fail, but covered only the new functions. New tests cover their callers, and fail without them. |
| the late heartbeat, the slowest body's slot, a power loss of all holders, a restart beside an absent holder | The tests fail. |
| [`accept-loss` without the other site](../bugs/gateway/accept-loss-omits-acknowledged.md) | The test fails. |
| [upload readiness](../bugs/gateway/upload-readiness-ignores-own-site.md) | Both tests fail, but passed when `/readyz/uploads` ignored the result. A new test covers that, and fails without it. |
| [unrecorded tus chunks](../bugs/uploads/tus-unrecorded-chunk-stays.md): the settlement, the token's removal, the link, `pending` | Each fails its own test. |
| [memory rollbacks](../bugs/directory/memory-rollback-seals-short.md): the leader's comparison, the gateway's, the log's, and the writer's history | Each fails its own test. |
| the registers' process tests: racks, two drains, a slow link, a stopped holder, the upgrade, a rebuild | The tests fail. That of the rebuild passed without the adoption of the nodes' layout, which `TestRebuiltDirectoryAdoptsTheNodesRegisterLayout` covers. |

## New seeds of the simulator

They ran on several builds from `69aad90` to about `838a47c`.

| kinds | seeds | failures |
|---|---|---|
| the default | 459 | One each: [an expired volume stays](../bugs/time/late-record-keeps-expired-volume.md), [four lost write replicas](../bugs/operations/audit-passes-after-given-up-replica.md), [a concurrent repeat's duplicate](../bugs/gateway/crash-before-201-keeps-object.md), and the checker's rule for a repeat's TTL. |
| lost disks and nodes | 105 runs of 83 seeds | Six, which [relaxed-checks](relaxed-checks.md) covers: four such duplicates, one repeat's TTL, and one removal that needs `--force`. |
| `expiry-clock-step`, before its fixes | 24 | Seven: [a late vote](../bugs/time/backward-step-postpones-expiry.md), [a restarted gateway](../bugs/time/restarted-gateway-trusts-its-clock.md) and [duplicates](../bugs/time/wrong-clock-keeps-duplicates.md). |
| the same after them, 40 also with cuts and pauses | 100 | None. |
| the same with `-bug site-time-follows-steps` | 16 | All; two of them only by unerased bytes, which the late vote may have caused. |

`TestPanicEndsOnlyItsCall` counted its connections before a background dial had ended, in 70 of 3,600 runs on three busy cores. It waits for that dial, and passed 3,600.

## A search for rare failures after `c7df556`

| run | outcome |
|---|---|
| The README's tests at `c7df556`, in three parts on two shared cores each | All passed, in 21, 25 and 27 minutes. The slowest package took 23. |
| 355 new seeds of the simulator, 125 of them aimed at lost and old disks | All passed. |
| 138,000 runs of the fast unit tests, and further ones under the race detector | One test failed, for [a bug](../bugs/gateway/failing-volumes-prolong-upload.md) that is fixed. |
| The process tests twice, with about ten clusters on nine shared cores | 14 runs failed; see below. |

Two of those were mistakes in the tests, which are corrected:

- The load of `TestRollingUpgradeFromVersion2AndItsRollbackFailNoRequest` could delete the expiring object that the test reads at its end. It only reads that object.
- `WaitForRegisterHolders` failed if a node that had just been started was not listening yet. It waits for that.

The other twelve are attributed to the lack of CPU, though not each was traced: calls took seconds, and directories kept losing their leaders. Those tests passed in the run on two cores, and in a run with fewer clusters on more cores.
One had a second ID for a signed path, from a gateway of `4475eda` whose request took 2.7 s. That build documents this for holders that do not answer; the response's `unrecorded` header was not kept.

## Mistakes in tests after `e46d550`

| test | cause | correction |
|---|---|---|
| `TestRestartCheckCoversTheResultOfARunningJob`, once in CI | It ended before its cluster had committed version 3, and version 2 rightly refuses every node beside a reserved one. It fails in the same way when that commit is delayed; no other test of the package does. | It waits for the version. |
| `TestRemovalOfALastShardNeedsForce` | Inferred: a repair had copied the volume, so the shard was not the last. | Repairs are blocked. |
| `TestFailedAndOrphanedJobsKeepTheSourcesAndLeaveNoPartialFiles` | Inferred: an election discarded the operation. | It repeats the request, as the command line does. |
| `TestVolumeWithASilentWriteReplicaFailsTheAuditUntilItsLossIsAccepted` | Inferred: a retried allocation left a second, empty volume, which the operation counted. | It expects the number of volumes that the site lists. |

The last three each failed once in eight runs with random delays, at a load average of 600.
