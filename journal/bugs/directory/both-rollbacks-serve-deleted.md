# Two rolled-back directories vouched for each other, and a deleted object was served

Status: narrowed

- **Found by:** a model reproducing the documented exceptions. One holder was down during a delete. All members returned from snapshots, and only that holder started.
- **Cause:** a restarted directory accepted the other site's answer although that site was unverified too. It only waited 5 s for the nodes' marks.
- **Fix:** in that case one site must have checked the marks of a majority of its nodes, unless a witness or an operator vouches for it.
- **Second cause:** a detected rollback ended the refusal too. The directory counted as verified while it imported, vouched for the other site, and got nothing back from that. On real processes, four of five nodes started, one revealed the rollback, and the object was served. It was first taken for a mark that had not been saved, until the leader's log showed the finding.
- **Second fix:** such a directory vouches for nobody, and after its import needs a verified peer, all of its own nodes or an operator. A disk without a new tombstone also saves its mark every 30 to 60 s instead of every 10 minutes.
- **Third fix:** the finding was only in memory, so a member's restart ended the refusal. It now follows from the committed state, until the member has saved that it verified the new incarnation. Saving the finding instead would race with its commit.
  From cluster version 6 both directories refuse once either has found a rollback, until all nodes of both sites have presented their marks. Before, the other directory needed only most of its own nodes, and then vouched for the first.
- **What remains:**

  | case | why |
  |---|---|
  | A majority of one site's nodes runs, and none has saved a mark from after the snapshots: they have old disks too, or everything stopped within about a minute. | Each running process has the same disk and messages as after a power loss at the time of the snapshots, so only a refusal in both is right. That was rejected as a common outage: every power loss of both sites would need an operator. Waiting for all nodes instead of most has the same effect, since some of 3,000 machines never return, and still misses old disks on all. |
  | The rollback is detected and all nodes run, but the holder of the tombstone has yet to repeat it. | A store learns what a directory lacks only from its grant, so the window lasts about one renewal, 8 s. Closing it needs a grant that gives no lease, which was not built. |

- **Cost:** after a restart of every process, the directories serve once most nodes of one site run, or after `confirm-disks`. If either has found a rollback, that takes all nodes of both sites. Each disk of a changing site appends 20 bytes once or twice a minute.
- **Tests:** `TestDirectoriesThatRestartTogetherNeedMostNodesOfOneSite`, `TestDetectedRollbackOfBothDirectoriesNeedsAllNodes`, `TestCursorWithoutATombstoneIsSavedAfter30Seconds`. `TestRollbackOfBothDirectoriesWithoutAMarkKeepsATombstone` is expected to fail.
