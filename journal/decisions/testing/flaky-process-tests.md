# Why did the process tests fail in CI?

Full runs failed in one or two tests, mostly different ones. The first guess was a lack of CPU time. The machine has 32 virtual cores, of which its host grants 10 to 15.

## The shared disk

`TestRunbookRollingUpgrade` had failed with refused uploads and deletes, but no failed read. A probe that synced 4 KiB twice a second took up to 4.5 s during a run,
while 250 threads waited for the one virtual disk, which wrote about 30 MB/s. Other test runs shared that disk.
A gateway rightly answers `overloaded` when its appends stall, and the message does not name the resource.
The failing runs had no probe, so this cause is inferred for them and for `TestUploadsSurviveLostPacketsAndAreRefusedDuringACut`. Pauses on saturated cores gave the same symptoms once, below.

Clusters now run on a tmpfs. No process test depends on a real sync, because `test/faults` emulates power loss. The cost is that they no longer exercise ext4, or by chance the extents of slow disks.

## CPU time

A pass takes 3,000 to 4,100 CPU seconds, of which builds take about 500 and no test over 125. Its profile is flat. One measurement of an idle cluster with 2 x 3 nodes:

| `GOMAXPROCS` | members | nodes | link | sum, in cores |
|---|---|---|---|---|
| 1 | 0.149 | 0.033 | 0.025 | 0.21 |
| 2 | 0.205 | 0.045 | 0.029 | 0.28 |
| 8, as on 32 cores | 0.226 | 0.046 | 0.033 | 0.31 |

One thread would hide races, so the setting stays. The number of clusters matters more: each package had its own limit, 17 in all, and `test/recovery` ended alone with four.
Now `-parallel` is the size of a semaphore that all packages share. Each row is one pass on seven cores:

| clusters | conditions | time | result |
|---|---|---|---|
| 8 | the host stole 60% | stopped after 6 min | collapse: directories lost their leaders, and few tests ended |
| 6 | a package took back each permit that it released, so packages ran in turn | 903 s | no failure |
| 12 | with a turnstile, and parents of cluster subtests in parallel | 537 s | no flaky failure |
| 12 | the host stole up to 18% | 790 s | no flaky failure of an existing test |

Builds take a second semaphore and run at a low priority on at most six cores. Five packages used to compile the same binary at once.

## Races in tests

| cause | fix |
|---|---|
| A process read its fault plan every 50 ms, and tests slept for 200 ms or not at all. | The plan has a revision in shared memory, which each use compares. |
| Gateways learned of the cluster version up to a heartbeat after `StartCluster` returned. | It waits for them. |
| A search of the disks failed, or counted as a hit, if a file was renamed meanwhile. | It repeats. |
| A torn append was recognized by file sizes, which extents and hedges also raise. | It is found by content. This was not the observed cause: 1 of 5 runs still failed. |
| After a slow append, the next went to the spare volume (3 of 3 runs with a slow disk). That is sealed empty and removed, so `erased` was true. | The test requires "pending" if the append shares a volume with a live object. |
| A one-way cut did not stop a gateway's discard. It committed in 1 of 2 runs with a kill 500 ms late. | The gateway is cut off from the directories too: 0 of 6 runs. |

The first four were found by reading.

## What remains

Two passes paused each process at random: for up to 1.5 s every 30 s, and in three packages for up to 2 s every 15 s. Apart from the discard above, these failed:

- Two tests of the 2 s limit of P4. A gateway takes 1.2 to 1.6 s to notice a cut, so a pause of half a second at that moment suffices.
- The rolling upgrade from version 3, whose gateways refuse an upload after 1 s in a queue. Three deletes timed out too.
- `TestVolumesStayOnFlashAfterADiskIsLost`: a volume was placed on hard disks right after a change of leader.
- `TestPausedGatewayDoesNotTimeOutItsClients`, whose own pause overlapped an injected one, which probably ended it early.
- `TestTenants`, whose usage stayed inaccurate after a restore and a recount. That was a bug of the recount, which also showed without pauses, and is fixed.

The first two check promises with time limits, and are unchanged.

## Kills that are not simultaneous

`TestPartsOfVersion2SurviveTheReplacementOfTheOnlyDiskWithTheirManifest` failed in one of five full runs. Its writer outlived a store by a millisecond, and sealed the volume with its count.
The audit then rightly reported three missing needles, whereas the scenario needs a length that nobody knows. The test now stops all nodes before it kills them, so that none sees a closed connection. No assertion changed.

## Closed ports

`TestDialFallsBackWhileIPv6IsPending` failed once in CI: its dial of a closed listener's port succeeded, 300 ms after the close. The likely cause is that another package's test had taken that ephemeral port.
It and `TestClientPassesDeadAndSilentNodes` now dial port 0, on which nothing can listen. No assertion changed.

## Found by repeating the tests of ranges on a busy machine

| test | failures | cause | change |
|---|---|---|---|
| `TestSiteOnDisksFromBeforeASplitSplitsAgainAndMerges` | 2 of 30 | **A bug.** A group from before a split took the directory's versions of its lower half, and passed them on to its upper half. Both sites then refused that range as lost. | A group takes no versions from an order with narrower bounds. The marks still reveal its rollback. |
| `TestRestartedServersServeWithoutThePeerUnlessTheyLackTheDirectorysMark` | 5 of 180 | The servers held an election after the snapshot, so the intended restart was a rollback, and rightly refused. | They stop before the snapshot: 0 of 180. |
| `TestStatusNamesANodeThatCannotReachTheOtherSite` | once | A node of the other site was suspected first, and the test took that evidence for the blocked node's. | It waits for that node's. Why the healthy one was suspected is not diagnosed. |

## Found by repeating the process tests at a load average of 100

| test | failures | cause, by reading | change |
|---|---|---|---|
| `TestWritesResumeWhenTheLeaderIsPartlyCutOff` | 1 of 3 | A call writes its small frame on its own goroutine if the socket has room. The injected cut blocked that write for good, which a kernel never does. If the leader's probe was the first writer, it never handed over. | A blocked socket reports that it has no room. The test is unchanged. |
| `TestImagesOutlastClipsOnFlashAndSurviveARacksFlashDisks` | 1 of 3 | It enlarged the flash disks and converted at once, while the leader still took them for full. | It waits until the leader knows the size, as it did at its start. |
