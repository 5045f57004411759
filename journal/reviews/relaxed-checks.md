# Twelve checks had been relaxed, several after they failed.

Status: narrowed

A model that compared the journal with the commits found them. Each is listed with the commit that relaxed it.

| check | how it was relaxed | state |
|---|---|---|
| One ID for a key or signed URL (1867aac) | In the simulator, one `data_dir` fault ended the check for the seed. | Narrowed to each register; see below. |
| The simulator's check of "safe" (25cf8fe) | Needles that existed only on given-up disks were excused. | Restored. None of 74 seeds needed the excuse, 44 of them aimed at replaced or removed disks and nodes. A seed that meets the audit's [documented exception](../../docs/develop/testing.md) for four lost write replicas fails. |
| The simulator's check of erasure (3bc4217) | A possible duplicate was excused in any file. | Restored to shards of other volumes, with one exception: a second request may store the content in the object's own volume. |
| An unexplained orphan in `admin list` (4475eda) | The listing was repeated for two minutes. | Narrowed to 10 s. One listing is too strict, because the manual allows a hedge's duplicate for some seconds. |
| The search of the disks for deleted bytes ([audit](audit.md)) | Unknown IDs are deleted first. | Left. An upload whose reply was lost is a live object with the same bytes, and no server can know that. Each such ID needs an explanation in the history. |
| Erasure after `admin compact`, and after expiry (e16821b, b518be6) | Compaction was repeated for two minutes, and expiry accepted any error. | Narrowed: one repeat, only for a duplicate, whose tombstone may follow the first pass. Expiry accepts only `pending`. |
| Uploads over a lossy packet link (372535d) | Four clients with retries replaced the open loop. | Restored. It passed four runs with a load average above 150 on 32 cores, and two on two of those cores. |
| The upgrade test's reads between steps (bcf30a8) | They skipped deleted objects. | Restored. |
| Runs through a load balancer (04b493e) | A refusal needs only `Retry-After`, and the 404 right after a delete is unchecked. | Left, and only with `--balancer`. A balancer has its own error pages, and hides which gateway answered; only the deleting gateway promises that 404. |
| A broken download in the load generator (431724d) | A delete excused it at any size. | Restored for objects up to 16 MiB, as guaranteed: `TestOnlyADeleteMayBreakADownload`. |
| Rewritten unit tests (046fd16) | `TestRefusedOpenClosesTheOtherCopy` was deleted, latency under overload bounded at p90, and the repairs' share lowered to 5%. | Restored: that test, for all four replicas once the failed log is closed, and the bound on the maximum. The share is asserted at 10%. |
| A cut during overload, and two cores (527d55e, 87c0a1f) | `BenchmarkCutDuringOverload` only reports late refusals and false alarms. Two cores run one cluster per package. | Left, and not tried. Both are time limits on saturated processes, which a shared machine cannot judge. |

## Between `4475eda` and `69aad90`

A model that had made none of these changes ran each earlier check against the new code.

| check | how it was relaxed | state |
|---|---|---|
| An upload's final errors | The checker excused 400 `invalid_ttl` for an upload that lasted its TTL. | The earlier check was wrong: the manual promises that 400. The excuse also needs the message for that case. It applies to repeats too, which two seeds showed to need it. |
| The seeded bug "seal short" | It needed a second mutation, which disabled the minimum length. | One mutation again, in the directory's length; the checker found it in 3 of 3 runs. With the original one alone, the directory itself noticed the loss and converted nothing, so the scenario timed out. |
| The simulator's operator | It forced each removal that was refused for "newest objects". | Narrowed: the audit must list that volume as unconfirmed, and every live object must have full redundancy. Without any force, 1 of 45 seeds waited for a destroyed disk for good, which is the documented behaviour. |
| The frozen archives | Their expiring objects had to give 404 from 2037 on. | Restored: they must always be served. From the day before, the test turns the cluster's clocks back. `-frozen-lifetime 87900h` runs that case today. |
| The order of a command's fields | `ElementsMatch` replaced `Equal`. | Restored. |
| tus-js-client in Chromium | `navigator.onLine` is forced to true, which permits retries. | Not a relaxation. The test breaks a connection and requires the resumption, so it always needed the library's default retries. The value is false only on a machine without a network. |
| Erasure after a repair and a conversion | It was checked only after `confirm-destroyed`. | Replaced. Before that command, no file of the volume may have the bytes, and `erasure-status` must name the wiped disk. The earlier `erased` was wrong, because the cluster cannot tell a wiped disk from a detached one. |
| One ID for a key or signed URL | A site's second lost register log ended the simulator's check. | Narrowed: only a register that two of its holders may have lost since its first use is excused. The simulator reads the holders from the logs; while fewer than three have the key, any node counts. |
| The simulator's check of erasure | Its operator deletes the duplicate of a concurrent repeat, if `erasure-status` names it. | **Newly relaxed.** 3 of 45 seeds with lost disks met [that open bug](../bugs/gateway/crash-before-201-keeps-object.md). A duplicate that `erasure-status` does not name still fails the seed. |

## Excuses that were wider than their reasons

A second reader found them. 45 seeds aimed at lost and old disks pass with the narrower rules.

| excuse | state |
|---|---|
| A replacement of `data_dir` excused lost registers, duplicates and gaps in the delete log, even if the simulator then skipped it. | Only a replacement that happens counts. Skipped damage to a file had the same mistake. |
| Any later fault of any machine let the operator delete a named duplicate. | The fault must hit the gateway's site before one second after the response, and end at most 20 s before the request. |
| `navigator.onLine` was always forced. | It is forced only on a machine without a network address, where Chromium is offline. The test passes on both kinds. |
| The checker permits 400 `invalid_ttl`. | Left. The manual of `4475eda` already has that error, so its check cannot return. The excuse needs a TTL, a request that lasted that long, and the message for that case. |

## Checks that later fixes made weaker

| check | reason |
|---|---|
| `TestRegistersSurviveARebuildWithoutTwoNodes` permits 503 for all but one of its tus uploads. | The last holder [may have an earlier state](../bugs/uploads/stale-tus-state-after-loss.md), so two lost holders end an upload. The test does not know the holders. |
| The load during rolling restarts deletes no expiring object. | It could delete the one that the upgrade test reads afterwards. |

## Cluster version 4

A model that had written none of them read every changed or removed test between `235591c2` and `19e07aea`. It did not rerun the earlier tests.
No seed or timeout of a process test or of the simulator has changed, nor has the history checker.

| weaker | state |
|---|---|
| The lifetime simulation did not assert `erase_deadline` after the loss of two racks. | Restored, and [the scheduler is fixed](../decisions/directory/full-site.md#the-missed-erase-deadline). The targets for backlog and stripes are missed in that period, and not asserted. |
| `TestUnsentRepliesToPeersAreBounded` used a pool of its own. | `TestEachKindOfPeerReadIsChargedToABoundedPoolOfItsOwn` checks the gateway's, which had no metrics. |
| The seeded bug `revoked-id-stays-in-slot` | **Open:** 39 seeds did not find it; its test permits 200. `TestUnknownOutcomeIsRefusedAndItsObjectDeletedOnceTheHoldersAnswer` passed with it too, and now fails. |
| The CPU's model of retries | **Narrowed.** `TestBacklogOfRetriesKeepsGoodputAndDrains` allows 20 s to drain, not 10. The drain takes 19 s, in which 92 to 99% of the core serves requests, so only a refusal of more of them could halve it. The test now asserts that goodput until second 18. Five retries, with 1 s to drain, are tested only on the limiter, which no longer admits to the CPU. |
| `TestRestoreNamesAGatewayWhoseDeleteLogWasRolledBack` | **The behaviour is gone,** with the checkpoints. A restore gives no such warning, so the operator has to know of the old disk. |
| `TestRestartedGatewayRevokesItsExpiredObject` | **The behaviour is gone,** with the file of unsettled uploads. The repeat gets the expired ID, as the failure model now says. |
| Rolling upgrades, registers and restart checks under version 2; a 404 from version 1 | **The support is gone.** Both rolling tests start from version 3, with the same assertions. Data and backups of versions 1 and 2 are still tested; keys of version 2 only in unit tests. |
| Tests that call `confirm-disks`, among them `TestLossOfSiteAndOneMachineLosesNothing` | An isolated restart now needs an operator. Their assertions are unchanged, and `TestOldDisksWithoutAWitnessGrantNoStaleLease` checks the refusal before it. |
| Expected failures for a rollback of both directories or all register logs, a rebuild beside empty nodes, an unlisted gateway, and a stopped gateway's expired ID | They now assert the same behaviour as a documented limit. None is fixed. |
| `TestRecoveryByTokenToleratesItsConcurrentRepeats` | Its successor checks only that no other token's delete is undone. Searches of the logs now always exit 1. |
| An unrecorded tus chunk was discarded at the completion. | This reader changed that, because [it lost uploads](../bugs/uploads/winner-discards-acknowledged-needles.md). The chunk follows its object's delete. |

| as strict, or stricter | reason |
|---|---|
| CPU permits, checkpoints, forwarded log lines, queued links, reports of attempts | The mechanisms are gone. The faults of the last four are in `delete_history_test.go`, `copy_links_test.go` and `upload_outcomes_test.go`. |
| The clocks of `fleet` and `objects`, and future deletes | Package `sitetime` and `confirm_time_test.go` have scenarios for them, compared by name only. Two expected failures became assertions. |
| Slow downloads use distinct clips, and nine of 5 MiB for three of 15. | Downloads of one clip now share memory. The total is the same. |
| Hung disks, bursts of clips, prefetches, the least memory | They moved to the budget's tests, with eleven hung disks instead of two. |
| Hedges' duplicates and torn appends | Real hedges replace imitations, and the simulator has one excuse fewer. |
| `TestLeaderWithoutALoadedLayoutRepliesWithNoRevision` | It still exists. A cut replaces version 2 as its trigger. |
| The link of the gateway's fixture goes down only with `cutsLink`. | Each test of a cut sets it. |
| `TestOneIntactWriteReplicaLosesNothing`, `TestThresholdsDriveConversionAndErasure` and `uploadWithHedge` changed after failures. | Only their setup did: a wait also accepts `incomplete`, several IDs are hot, and the hedge is retried until it happens. Their final assertions are the same. |

## Between `5abd5258` and `f3e61ae4`

A model that had written none of them read every changed or removed test, checker and benchmark limit. It ran one mutation, and no benchmark. The history checker is unchanged.

| restored | how it was relaxed | now |
|---|---|---|
| `TestAppendOnlyOnStoppedStoresKeepsItsRepeatPending` | It was deleted with its fix. Without `indexUnexaminedVolume`, packages `outcomes` and `state` and the process test all passed. | It is back as an assertion, and `TestStoppedStoresOfARecoveredVolumeBlockErasure` is new. Both fail with that mutation. `TestErasureWaitsForUnacknowledgedNeedlesWithItsContent` covers the gateway's part. |
| A broken download in the load generator | A delete excused it above 1 MiB instead of 16. | Above 6 MiB, as in the [manual](../../docs/reference/api.md). The 16 MiB predated segments. `TestOnlyADeleteMayBreakADownload` checks the boundary. |
| The short lifetime simulations | They purged by rewrites. | They [purge in place](../decisions/store/purge-in-place.md#the-simulation-of-a-full-site). This reader changed their model, and nobody else has read that. `TestLifetimeReportShowsASiteThatStopsItsJobs` has to stop the purges too before the deadline is missed. |
| `TestSiteWithOneMachineErasesByTheDeadline` | It waits a minute, not three deadlines of 2 s. | Left, since that was a speed. `TestSingleReplicaIsPurgedBeforeTheDeadline` checks the deadline in simulated time. The limit for a single fragment has a test and a row in the manual. |
| Four former expected failures: the manifest, the salt, the half-closed upload, HAProxy's early refusal | They accepted any error, and the last two a timeout. | They require `Unavailable`; no `ErrDropped`; 400, 502, 503 or a disconnect; 503 or a disconnect. |

| still weaker | verdict |
|---|---|
| The base load of `backfill`, `mass-delete` and `viral-clip`: 35% instead of 70% | Accepted: at 70% the base load alone missed the latency target. Those targets are not shown at 70%, which `--base-load 0.7` runs. |
| 12,000 requests in flight instead of 24,000, and 250 ms after an attempt that sent nothing | Accepted: the generator ran out of descriptors. Bursts are milder, so their figures are not comparable with earlier ones. |
| `flash-25ms`: 6 bytes written for each stored byte instead of 1.1 | Accepted: stripes are now built on flash, and 6 is the target of one drive write a day. A smaller regression goes unnoticed. |
| The aged profiles' use of flash: up to 79% instead of 75% | Accepted: demotion starts only at 75%. The growth allowed above that fell from 6 points to 4. |
| `TestBatchTrafficTakesOnlyTheSpareCapacity`: goodput above 0.9 instead of 0.95 | Accepted: pacing gives 0.92 in ten runs, and the bound on latency fell from 100 ms to 30. |
| `TestAppendThatReachedOnlySomeStoresKeepsItsRepeatPending` | Its earlier assertions remain, but its new one passed 3 of 3 runs with the mutation: "did not confirm copy" from a stopped store already keeps the object pending. No process test isolates the fix. |
| Six former expected failures of `16c471a8`, and `TestStalledSiteCountsAsCutOffUntilItAnswers` | They assert a documented limit. None is fixed. The manual called the six retryable, although HAProxy answers a half-closed upload with 400, and a shard with an ambiguous salt counts as lacking its intact needle. It now says so. |
| `TestHAProxyRefusesOrDisconnectsUploadsBeforeItsChecksFail` | It sends one large upload and accepts both outcomes, so it would not notice a fix. |
| `TestPartsOfAFailedUploadKeepItsRepeatPending` | Its assertions are the same, and its setup was wrong for them. It no longer runs under version 3. `TestRepeatIsErasedOnlyAfterATornPartOfItsFailedUpload` covers a kill within a part. |

| as strict, or stricter | reason |
|---|---|
| `TestStoppingServerAnswersItsAcceptQueue` | The seventh expected failure is fixed, and asserted. |
| `TestLogIsKept*` | The lag is 512 entries instead of 112, and memory and archive are both bounded. |
| `TestLeaderChangesAndRestartsReissueNoID`, `TestBriefAbsenceIsAuditedButNotRepaired` | Only their setup waits: for the third member, and for the shards' sizes. |
| `TestThresholdsDriveConversionAndErasure` | It requires one purged needle for one dropped. |
| The kept connection, the health check and the slow downloads of `api/native` | The assertions are the same. A body that follows its header has `TestBodyThatArrivedDuringAPauseReachesTheHandlerAndKeepsItsConnection`, and a stall `TestDownloadBehindTheMinimumRateEnds`. The raw client's timeout now applies to each call. |
| Six tests and fuzzers that left their files in `api/native` | They moved with their assertions. |
| The flash tests of the planner, the scheduler and `test/operations`; the urgency of a due purge | They assert the new design's exact tiers and order. |
| The simulator | It also checks parity and names. |
| The reader's models skip the inline first call; the lifetime model has fewer upload gateways. | Their assertions are the same. The former do not cover that call, and the latter follows the product. |

## Between `08eeaac1` and `1975fc95`

A model that had written none of them read every changed test and CI script, and the 23 test files that have shrunk since `0bd3ce0`; the sections above cover what those lost. It ran one mutation, and no process test.
No fault test has another seed, time limit or load, and the history checker only accepts more columns in a listing.

| restored | how it was relaxed |
|---|---|
| The tests of `sys/vfs` | On CI's tmpfs, `TestTryReadDoesNotFetchMissingPages` skipped itself, and direct I/O reached no disk. The package now ignores `TMPDIR`. |

| still weaker | verdict |
|---|---|
| Process tests run on a tmpfs, 12 clusters at once instead of 17, and after the simulations. | Accepted, but **it changes the timing of every fault test**: syncs are instant, so an emulated power loss meets fewer unsynced writes, and reads never take the path for cached pages. The simulator still has slow syncs, and the seeded bug "skip the sync" remains. |
| The tests of `directory` and `consensus` run in memory and in virtual time. | Accepted, and it changes their timing too: syncs and computation take no time, so no timer fires during them. Their assertions are the same, except in the next row. |
| `TestDrainedNodeCanBeRemoved` repeats a refused removal, and `TestDrainReportsThatItWaitsForSpace` waits for a status without an upload problem. | Accepted: only "drain it first" is repeated, and the drain must still be waiting. |
| The directory's tests allocate volumes without hedges, and repeat any error for a minute. | Accepted: it is their setup. |
| `StartCluster` waits for the newest cluster version. | Accepted. Only the upgrade tests still send requests during its commit. |
| `FetchAsAdmin` repeats a 503, and `TestLoadBalancersKeepServing` one upload of its setup. | Accepted. Two callers read objects, and both check only their bytes. |
| `TestIdleWaitLetsReadersOfReadyDescriptorsRun` permits 99 late reads of 1,000. | Accepted: with `runtime.Gosched` as the wait, all 1,000 were late in 3 of 3 runs. |
| Six tests of refusals in `api/native` shorten `max_queue_delay` or lengthen the queue. | A short queue now waits longer by design. Their assertions are the same. |
| `TestAppendThatReachedOnlySomeStoresKeepsItsRepeatPending` accepts `erased`. | Only for [an append in a spare volume](../decisions/testing/flaky-process-tests.md#races-in-tests), and it now searches the disks for the bytes. |

| as strict, or stricter | reason |
|---|---|
| `TestFirstAttemptOfAKeyedUploadFollowsTheDeleteOfItsRepeat` | Its fault changed after a failure: the gateway is also cut off from the directories, so the first attempt always survives. |
| Fault plans | They apply at once, not within 50 ms. |
| `If-Modified-Since`, `Content-Encoding`, `multipart/form-data`, unknown versions of IDs and needles | The product changed. |

`TestRunbookRollingUpgrade` failed once with 23 refusals, while the host stole a third of the CPU time and ordinary uploads took up to 2 s. It is unchanged; the likely cause is [the shared disk](../decisions/testing/flaky-process-tests.md#the-shared-disk).
