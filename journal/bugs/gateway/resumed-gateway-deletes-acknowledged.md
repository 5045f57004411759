# A gateway that resumes from a snapshot of its memory can delete acknowledged objects

Status: open

**Found by** a model reading the journal, in which the recovery model asserted the loss. It has not been staged on real processes.

**Cause.** An upload is in progress at the snapshot, and is acknowledged afterwards. The machine stops before it reports a count that covers the needle, normally within seconds. The resumed process sees broken connections, and discards the needle as a lost attempt, an abandoned upload or a withdrawn proposal. [Every process and disk](../directory/memory-rollback-seals-short.md) looks as after a pause in which the confirmations were lost.

**Fix.** None; no fix was built. Keeping the needle is safe in both executions, and both include a pause. The guest's clocks need not show it, so the directory or the stores must. A fix would have the leader refuse discards of needles that are on all four stores and predate a gap in their writer's heartbeats, and record them as unacknowledged, or as duplicates of their successors. It has to cover `DiscardAttempts`, the writer's `DeleteNeedles`, the orphan file and the revocation of a register, and a new leader that has seen no gap.

**Cost.** None.

**Test.** `TestRollbackDuringAnUploadKeepsItsAcknowledgedNeedle`, expected to fail.
