# A site that starts from old disks serves deleted objects until it reaches a witness of the delete.

Status: fixed

A model reproducing the documented exceptions on real processes showed three cases. In each, site a answered 200 over a minute after the delete.
Each has an honest twin, in which every running process has the same disk and receives the same messages:

| case | must not serve | must serve |
|---|---|---|
| isolated rollback | Members 0 to 2 commit a delete while 3, 4 and the stores are down. The link is cut and member 0 dies. Members 1 and 2 return from snapshots, and the others with their disks. | Members 1 and 2 lose power at the time of the snapshots, and nothing is deleted. The site restarts without member 0 while site b is dark. |
| replaced site | Site a stops, is rebuilt elsewhere, and an object is deleted. The old site starts behind a cut link. | Site a stops, and starts again while site b is dark. |
| both sites rolled back | One holder is down during a delete. All members return from snapshots, and only that holder starts. | Everything loses power at the time of the snapshots. The same processes start. |

No algorithm can answer the two columns differently. Clocks do not help, because the honest outage may be as long.

**Fix.** An isolated site [refuses both columns](../../decisions/directory/isolated-restart.md) until a witness, the other site or an operator vouches for it. The third case is [narrowed](both-rollbacks-serve-deleted.md).

**Tests.** `TestOldDisksWithoutAWitnessGrantNoStaleLease`, `TestIsolatedDirectoryGrantsOnceItsHistoryIsAttested` and `TestRunbookConfirmDisks`.

**Cost.** A power loss of a site during the other's outage needs an operator.
