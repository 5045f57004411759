# The last fixes of cluster version 6

A model that did not write them read the last changes of takedowns, self-copies, upload tokens, read budgets and the feed, and tested `af587c6d`.
It found no loss, no wrong answer and no flaky test. All runs shared eight busy cores.

## Recorded runs

| run | requests | faults | result |
|---|---|---|---|
| native, tus, S3 and tenant requests for 270 s, on 2 x 8 nodes | 216,734 | about 30 | no violation |
| `TestRandomFaults -seed 86421 -faults.duration 4m` | 76,625 | 117 | passed |

The first run's checker predates `410 object_deleted`, and flagged 1,419 responses. Each followed the start of a delete of the object of its key, signed path or tus upload.
Six erasures stayed `pending`: three for a recovered copy, and three for a tus upload beside another upload on one signed path.
The audit exited with 3 for 104 unverified tails, as documented after a kill of all processes.

## Takedowns on processes

Each takedown named an empty, a small and a multipart object, on 2 x 2 nodes. Every gateway of each site that had acknowledged it then listed and read them for 1.5 s.
A temporary test did this, so no test in the repository repeats it.

| fault | result | duration |
|---|---|---|
| the link is cut, or the other site is killed | `pending`; hidden in the reached site, and in the other 8 s after its return | 1.2 to 1.4 s |
| a cut and a paused follower | the same | 2.2 s |
| a cut and a killed leader | the same | 4.1 s |
| a paused follower in either site | `deleted` | 2.2 to 3.1 s |
| a paused or killed leader in either site | `deleted`; twice `pending` for the other site's paused leader | 4.0 to 4.6 s |
| cuts at `6e95e61a`, with one site upgraded, and after the commit | hidden at each later step | 1.2 to 1.5 s |

Of 3,768 listings, one had the keys. It was of the site that the command had just reported as `pending`, which the manual allows.
The test had taken that row for an acknowledgement, and was corrected to repeat the command. It then also named IDs, so that the rows stayed and only the subscription hid them.

## Changed tests

| test | judgement |
|---|---|
| `TestSelfCopyAlwaysRequiresItsSource` | Stricter: it requires the ID and the version. The retry of `bindSelfCopy` replaces the dropped case, but its new test races a copy only with updates, not with a second copy. |
| `TestAttemptsAreBounded` | The same bound. It omits only probes. |
| the client's failover tests | `Equal` became `LessOrEqual`. With 16 reads nothing is queued, so the bound is as strict. With 20 it is that of the first second, when the limit is lowest. |
| `TestRetryStatesTheLongestPauseOfTheProcess` | The gateway now decides, and `TestFirstAttemptWithATokenFollowsOnlyATimelyRetry` covers a retry without `pause`. |

The first three rows, the client's new tests and seven new tests of the other fixes passed 20 times each.

## Leads from reading, not reproduced

- A directory that has not committed version 6 waits for no subscriber, although the other site may have committed it and granted leases. A listing there could have the key until its poll returns.
- `Recorder.unsettledWinners` drops an entry only with its `RecordDuplicates`. That of a needle which stops being undecided otherwise stays until the term ends.
- `bindSelfCopy` answers 409 if its second read of the source fails, also for a transient error. A client retries a 503 more readily. It [now gets 503](version-6-applications.md).
- `awaitPeerSubscribers` ignores the link's state, so a cut just after the confirmation delays a takedown by 6.1 s.

## Not tried

A backfill of several pages, a rebuild from old disks and an accepted loss of names were only read, and left to their in-process tests. So was a subscriber that runs but is cut off from its directory's leader.
No takedown ran across a rollback of the upgrade.
