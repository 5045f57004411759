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

## Delays of single threads

About one full run of CI in three still failed, each time in another test. Twenty runs with pauses of the whole process did not repeat the failure of `TestHedgesAreBudgeted`. On a busy host one thread waits while the others run, and that is what the tests had not met.

**Method.** A compiler overlay changes the runtime. On real time, a thread sleeps at random when it takes up a goroutine, starts one, locks or unlocks a mutex, or has written to a descriptor: one to five times in a run, for a squared uniform fraction of a maximum.
In virtual time, goroutines yield at random at those points. A quarter of the processes on real time get pauses instead. Each test runs alone, on 2, 4 or 9 threads, until it has used a budget of CPU time. This repeated the client's failure twice in 40 runs.

| pass | tests | longest delay | runs | failures | failing tests |
|---|---|---|---|---|---|
| before | all | 0.6 s | 76,851 | 40 | 18 |
| before | in virtual time | none | 117,897 | 16 | 3 |
| after the first fixes | on real time, with the race detector | 0.6 s | 27,914 | 0 | 0 |
| after the first fixes | on real time | 1.5 s | 68,526 | 43 | 28 |
| after further fixes | the 83 last moved to virtual time | none | 13,153 | 0 | 0 |
| after further fixes | 266 new or changed ones | 1 s | 20,730 | 0 | 0 |
| after further fixes | those, with the race detector | 0.6 s | 4,501 | 1 | 1 |
| after further fixes | the 512 slowest in virtual time | none | 31,588 | 0 | 0 |
| last | on real time | 0.6 s | 54,304 | 3 | 2 |

The tests that failed in the last passes have been fixed since. These rates hold under injected delays, and are far above those of CI. The rate of whole CI runs after the fixes has not been measured.

| kind | tests, with failures and runs before | fix |
|---|---|---|
| The client probes or fails over after 100 ms. | `TestHedgesAreBudgeted` counted the probes (2 in 40). `TestRetryAfterIsHonoured` lost its refusal (3 in 41). | Virtual time, with HTTP in memory. Interceptors ignore probes. |
| A header reports a delay. | `TestObjectsComeBackUnchanged` compared `Server-Timing` (13 in 21, and once without any injected delay). | It ignores that header. |
| A timeout of the product, of 0.1 to 2 s, expires. | 1 to 5 in 40 each, in `remotesite`, `routes`, `admin`, `outcomes`, `deletion`, `restorelog`, `leases` and `node`. | Virtual time. The native API's fixture hedges after 30 s instead of 1 s. |
| Work outlasts the call that began it. | An accept that no quorum awaited refilled a reset register (2 in 41). So did a name lookup (2 in 41, twice) and the close of a listener (1 in 50). | The test waits for the work, or drops it. |
| Two events share a virtual instant. | A call met the pool's sweep (10 in 44). Repairs overtook the first ping of a link budget (5 in 271). | Offsets of a microsecond fix the order. One failure in about 1,400 remains for the budget, only with injected yields. |
| The product draws a random number. | One delete in 64 folds the tombstones, so a subscriber got more than the newest (7 in 248). | The test accepts the fold, and checks that a current cursor gets nothing. With every second delete folding, no other test failed. |
| A fixture returns too early. | One site had not committed the cluster version, so a batch was retried and a write of history was counted (8 in 1,001). A write replica was closed between its last append and the acknowledgement (2 in 50). | The fixtures wait for both sites, and for the acknowledgement. |
| Another test's mount namespace copies a mount. | The disk emulator's disk stayed in use, once. The cause is from reading the code. | That test has a mount namespace of its own. |
| Another test takes a closed port. | Found by reading. | `rpctest` keeps each port bound until the test ends. |

Three failures were bugs outside the tests:

- A takedown that one node had refused went to the same node again if the next one took over 100 ms for its probe. The client now leaves out the nodes that have refused.
- A read of several headers that failed at a bad sector after more than a second ended the page with no header. The caller took that for a corrupt header. A page now has at least one.
- The load generator's open loop began when its goroutine ran, and sent nothing if that was after its window. The first fix began a warmup before the window, which gave the fleet's steps a burst of 2 s. The start is now a parameter.

The simulator's seed 1 with `returning-disks` had two digests (5 of 25 runs differed), so its test could fail by chance too. A trace of the scheduler showed one more random draw at a `select` with two timers.
The runtime starts those in the order of their channels' addresses. The overlay now uses the order of the cases, and two seeds gave one digest each in 8 runs. That changes the runs, so they may not reach the same `select`.

The fold had two wrong explanations first: the first scan between the sites, and the cursor of a concurrent update. Neither fix changed the rate.

**What remains.** Seven tests of `internal/api/native` and two elsewhere fail in 2 to 6% of the runs with delays of up to 1.5 s, and never did with 0.6 s. Four of the client's fail with 2.5 s.
They need real sockets, and the product's timeouts expire in them. Tests that take over 10 s of CPU time had only a few runs.
