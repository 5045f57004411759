# The evidence behind version 4's irreversible steps

A model that had not written the code read the new mechanisms at 5b04d2da, and staged the absence of their evidence on real processes.
Each find repeated, and passed without its trigger.

| find | failing runs | fix | passing reruns |
|---|---|---|---|
| Old register logs made a revoked attempt the winner, and up to 6 of 10 acknowledged objects were deleted. | 2 of 2 | b6c849eb | 3 |
| A crash during a tus completion discarded acknowledged chunks. | 2 of 2 | b6c849eb | 1 |
| Nodes that were paused with their leader vouched for old disks, and a deleted object was served. | 4 of 8 | 941f21cf | 1, which proves little for a race |
| After both directories rolled back, `recover --since` listed nothing and exited with 0. | 2 of 2 | e5d2abbb | 1 |
| A restore after `confirm-time` ended the trash early. | 2 of 2 | 776ceb5c | 1 |

Both losses came from discarding on a register's word. About 4,200 uploads under pauses and kills, and deletes beside 144 readers of shared segments, showed nothing.

## Leads

- After an upgrade, five objects were `erased` with bytes on disk. That is probably the exception for crashes before version 4. A later run excepted only the 47 uploads with a broken connection under version 3, and none of the other 1,568 `erased` objects was on a disk.
- After a restore, `compact --all` failed for 2 of 97 volumes. Repeated in 2 of 2 runs, and fixed: a volume with a short write replica needs a repair first, a restore holds repairs for 60 s, and the operation gave up after 30 s (`TestCompactionIsBlockedOnlyAfterTheAdoptionDelay`). One of those runs also showed [a wrong answer](../bugs/deletes/erased-despite-restore.md).
- An upgrade logs the error "restored tombstones that only the other site had" with `volume_count=0`.
- Rolling restarts failed 1 of 3,206 requests on a loaded machine, and 1 of 9,560 on a quieter one: each a tus request with 503. The registers' catch-up may be the cause.
- Not staged: `confirm-in-use`, trimming of the history, wrong clocks, an upgrade during a cut, and the five finds around the commit of version 4.

## A test run on a starved machine

The first full run, at 2d74ff50, shared the machine with other clusters, at up to 60% of steal time. About 45 tests failed. Three showed one real bug: a shard was never removed
while its earlier attempt could not be settled (7c4701e9). One showed that `ReadHeaders` had been opened to the other site's directory, and one that a restarted node was ready
before its registers. Several were stale fixtures. The others were attributed to stalls and slow syncs from their logs, without proof.

The second run, at 92c384a5 on a quiet machine, failed one test. A new tus upload got 503 for as long as a holder was dead. By the code, it had been created after two holders' restart,
but before the layout dated that restart, which then seemed to follow it. A creation is now refused during that interval.
