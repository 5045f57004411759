# A deterministic simulator of the whole system

## Problem

Seven million checked requests under random faults on real processes lost nothing, while staged sequences of three or four faults did. Random faults
cannot aim at the last copy without knowing where it is, they need shortened timers, and a failure does not repeat.

## Virtual time

| option | result |
|---|---|
| a clock interface at every call | Not built. Pebble, net/http, TLS and fasthttp read the clock too, and the order of goroutines would stay random. |
| `testing/synctest` as it is | Not built, after reading its source. Time stands still while a goroutine waits for a mutex, so a sync under a mutex, or a TLS handshake with delay, hangs the run. It cannot kill or pause a process, has one wall clock, and does not replay. |
| `synctest` with an overlay on the runtime | Chosen: 21 one-line edits and 170 new lines, in the simulator's binary only. Its cost is that a Go release can move those lines. |

So only what bypasses the runtime is a parameter (`node.Environment`): the clock that counts suspension, sockets, files and the CPU meter. The wall clock is one as well, for the
fault tests on real processes. Random numbers are not, because the runtime's source covers libraries too. The gateway's own stopwatch was removed, which leaves three time bases.

## Replay

Disabling preemption and running the collector by hand was the first idea. Instead, the scheduler draws the next goroutine only when the current one has blocked, so
preemption, system calls and collections cannot change the order.

Two runs of one seed without faults were equal, and that was wrongly taken for proof. Then 19 of 50 seeds differed between two machines.

| change | seeds that differ between two runs |
|---|---|
| new threads take no random number | 2 of 3 |
| new maps take none, since weak caches are refilled after a collection; the reporter sorts its pointer-keyed map | 11 of 20 |
| signatures, and so their lengths, follow the seed; timer cleanup ignores preemption | 2 of 8 |
| a context cancels its children in the order of their creation | 0 of 12 |

The first two rows were guesses, and were not shown to be necessary by themselves.

## Faults

A budget of two damaged stores, as in the tests on real processes, never reaches the last copy. The simulator reads the disks instead, and permits any damage that leaves each live
needle recoverable. Even so, three seeded bugs in removal and repair were missed by 11 to 24 seeds each, because a wrong removal is usually repaired before the end. They were found after two
additions: a fault that damages all holders but one, and a check at the moment of each removal.

## Findings

About 8,100 seeds ran during development, on changing sources. None lost an acknowledged object or served wrong bytes.

| finding | fix |
|---|---|
| A delete at a gateway that lacked the key was refused after 2.2 s of a link cut. | The wait for a key ends with the link. |
| An admin request whose context had ended never returned. | It always sends one probe. |
| `erasure-status` said `erased` while a rebuilt directory had no inventories. | It waits for them. |
| After a leader's clock had been ahead, erasure stopped. The timer heap mixed wall and monotonic times. | Timers are converted when they are set. |
| The same symptom remained: deletes with a future time stayed in the trash. | Such a time ends the retention. |
| A leader's clock that was 39 days behind made the other site seal every new volume. | A site counts a volume's age on its own clock. |
| A leader with a slow disk kept leading, and uploads failed. | It hands over after three slow appends. |
| A job that outlived its directory's rollback left a shard that no record named. The cause was inferred from the log, not replayed. | After a second inventory, a store reports what it builds. |
| The status hid a missing disk without active shards, although it kept a volume unconfirmed. | It is listed until it is removed. |
| In one seed, which predates exact replay, a node refused connections for good. Its log was lost. | Unexplained. Reading the code found one way: a crash and a power loss during a format left a partial file for which the disk was refused. That is fixed. |

The largest batch, 4,545 seeds, had 49 failures: 42 of erasure after a member's clock had been stepped, one each of the clock that was behind, the slow leader and the unnamed shard, and four mistakes of the checks. The results of the
rest of its 10,032 seeds were lost with their machines. Of 64 runs with 20 minutes of faults, one failed, again in erasure after a clock step. The last batch, 300 seeds with all earlier fixes, had two failures: the hidden disk, and a repeated upload's duplicate whose gateway lost its `data_dir` 0.2 s later, a documented exception that the check does not know.

Most early failures were the simulator's own: it did not know an exception of the documents, or a step that the runbooks leave to the operator.

## Speed

The target was an hour in a minute; it takes 250 s. The profile is flat: 2 x 3 nodes and ten members make 300 HTTP/2 calls a second, at roughly 130 µs each.

| calls a second | method |
|---|---|
| 184 | Raft messages |
| 51 | the readiness probes' `CheckLease` |
| 20 | `GetMemberBuild` |
| 45 | all others |

The link's 128 handshakes for each relay took 16% of the time, and growing stacks 11%. A large emulated window and 16 KiB stacks removed both. Removing every probe would leave the Raft messages, which alone
exceed the target. Fewer of those would change the timers that the simulator is meant to test. Sending them over a pooled connection was not tried, because it lacks the 3 s limit on unacknowledged data.
