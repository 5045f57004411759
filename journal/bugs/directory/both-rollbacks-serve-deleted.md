# Two rolled-back directories vouched for each other, and a deleted object was served

Status: narrowed

- **Found by:** a model reproducing the documented exceptions. One holder was down during a delete. All members returned from snapshots, and only that holder started.
- **Cause:** a restarted directory accepted the other site's answer although that site was unverified too. It only waited 5 s for the nodes' marks.
- **Fix:** in that case one site must have checked the marks of a majority of its nodes, unless a witness or an operator vouches for it.
- **What remains:** a majority runs, but none of those nodes has saved a mark from after the snapshots. That equals a power loss at the time of the snapshots. Waiting for every node would need an operator after most power losses of a large cluster.
- **Cost:** after a restart of every process, the directories serve once most nodes of one site run, or after `confirm-disks`.
- **Tests:** `TestDirectoriesThatRestartTogetherNeedMostNodesOfOneSite`. `TestRollbackOfBothDirectoriesWithoutAMarkKeepsATombstone` is expected to fail.
