# A site that starts from old disks serves deleted objects until it reaches a witness of the delete.

Status: open

A model reproducing the documented exceptions on real processes showed three cases. In each, site a answered 200 over a minute after the delete.
Each has an honest twin, in which every running process has the same disk and receives the same messages:

| case | must not serve | must serve |
|---|---|---|
| isolated rollback | Members 0 to 2 commit a delete while 3, 4 and the stores are down. The link is cut and member 0 dies. Members 1 and 2 return from snapshots, and the others with their disks. | Members 1 and 2 lose power at the time of the snapshots, and nothing is deleted. The site restarts without member 0 while site b is dark. |
| replaced site | Site a stops, is rebuilt elsewhere, and an object is deleted. The old site starts behind a cut link. | Site a stops, and starts again while site b is dark. |
| both sites rolled back | One holder is down during a delete. All members return from snapshots, and only that holder starts. | Everything loses power at the time of the snapshots. The same processes start. |

No algorithm can answer the two columns differently. Clocks do not help, because the honest outage may be as long.
Granting only with all five members, or after an operator's confirmation, would refuse the right column too: a site could not restart by itself during the other's outage, which P4 promises.

What was narrowed: a member now [reads the outboxes](bug-rollback-before-mark-serves-deleted.md) of the other site's members, so any reachable member that has applied
the delete is a witness. A store with a newer cursor, and a member of the lost history, were witnesses already. If both directories start together, a member
waits 5 s for the running stores' cursors, as it does when the other site is silent (`TestDirectoriesThatRestartTogetherWaitForTheStoresMarks`). Reads resume that much later after a restart of everything. These cases [no longer give 404](bug-isolated-rollback-answers-404.md) for live objects while a site is isolated.

Test: `TestOldDisksWithoutAWitnessGrantNoStaleLease`, which is expected to fail.
