# Which in-process tests depend on the machine's speed?

Four full runs had failed in four different tests of `internal/directory`. Its two directories report a stall of 1.5 s as a cut link, and [one sync took up to 4.6 s](flaky-process-tests.md).
Changing each failed test had not converged.

| search, over the packages with real timers | failures |
|---|---|
| one pass on five cores, beside other load | none |
| one pass with random pauses of the whole process, of up to 0.5 s | `TestIdleWaitLetsReadersOfReadyDescriptorsRun`, which allowed for only one preemption in a row |
| three passes with `GOMAXPROCS=32` on three cores | none from timing |
| 2,000 cases for each of 29 property tests | none |
| 14 simultaneous processes of each of 15 packages, on five cores | `TestDirectoryThatMovedUnseenAnnouncesItself`, whose fake directory named a dead address for the running member |
| a full run of CI | `TestStoppingServerAnswersItsAcceptQueue` |

So a lack of CPU time alone, the first guess, broke almost nothing.

The last failure was a bug of the server. fasthttp's `Shutdown` returns if no connection's goroutine has started yet, and then clears its stop flag. The connection stayed open until `shutdown_timeout`.
150 simultaneous processes of that one test showed it 66 times, and never after the fix. Passes with `-count` had not shown it.

## Options for the directory's tests

| option | result |
|---|---|
| longer timeouts in tests | not tried: many of the tests wait for those timeouts |
| temporary files on tmpfs | removes the slow syncs, but no other stall. CI does this too. |
| `testing/synctest` on a network in memory | chosen. The package took 28 s instead of 643 s on the same busy cores, partly because all its tests can now run in parallel. Twelve passes had no failure. |

The first attempt never became ready: a round trip of exactly 0 means that none was measured. The relay now adds 100 µs.

`TestForcedRecoveryWithoutTheOtherSiteKeepsTheNewestLog` then failed once under the race detector: `ConfirmDisks` never returned. Over 300 runs of it alone passed.
The members still read the kernel's boot clock, so a slow run could count as a pause, which voids a confirmation. That cause is from reading the code. They now read the virtual clock.

The cost is that no timer fires during a sync or a computation, which the simulator and the process tests still cover. The race detector needs one thread for such tests, so `.ci/race` splits the package over five processes.
`TestBlockedLeaderEndsItsTerm` stays on real time, because a goroutine that waits for a mutex stops the virtual clock.

## Five failures without a known cause

CI once refused each of these tests. The journal has no output of those failures, and no attempt has repeated one: a reviewing model ran them without the race detector at a load average above 140, and another with it, at a similar load.

| test | passes without and with the race detector | what depends on timing, from reading it |
|---|---|---|
| `TestJobCombinesShortAndCorruptSources` | 150, 120 | It counts the bytes from the other site exactly, while repairs and hedges run on real time. |
| `TestDecodeAvoidsAndRepairsACorruptFragment` | 150, 120 | It waits for the repair of a fragment, which follows only if the decode has read that one. |
| `TestConcurrentPlayersThatSeekSpillAndLeaveGetTheRightBytes` | 20, 10 | 16 players share limited memory, and no read may be refused. Its offsets have no seed. |
| `TestRefusalsDuringALinkCutArePacedAndKeepTheirConnection` | 20, 10 | It must send refusals faster than the gateway answers them at once. |
| `TestSlowDownloadsLeaveMemoryToOthersAndReadEachByteOnce` | 20, 10 | It counts disk reads exactly. Its slow clients now read distinct clips instead of a shared one. |

The last column is a guess at each cause. Whether the last three tests were changed for their failures is not recorded.

## Two timeouts under the race detector

Each of these tests timed out once at a load average above 100, and the output was not kept. Neither failed again, so neither was changed.

| test | nearest limit | passes at a load average above 400 | passes on a shared core |
|---|---|---|---|
| `TestUploadMemoryIsBoundedWithoutASpool` | The gateway ends its stalled upload after 20 s. | 38, in 4 to 10 s | 8 at once, in 18 s |
| `TestLargestRecordDecodesWithinTheLeastMemory` | Each decode has 5 s. | 26, in 3 to 9 s | 10, five at once, in up to 26 s |
