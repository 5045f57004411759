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
