# A process whose VM was rolled back with its memory could seal a volume too short.

Status: narrowed

**Found by** a model reading the sealing rules. It was not run on real processes.

**How it showed.** The recovery model, given a store with an old count and the old rule, loses an acknowledged needle.

**Cause.** The count of any one process that had run since the volume's creation was exact, and the least one won. Longer replicas were then removed.

**Fix.** An exact length takes two such processes, and is the second least count. The leader compares the writer's count with another store's before it accepts it. A single count is provisional.
Taking the greatest count would repair more replicas after each crash of a writer.

**What remains.** A rolled-back *writer* deletes the needles of the appends and uploads that it then sees fail. Those that were in flight at the snapshot, or that it appends before it notices its
broken connections, may have the sequence numbers of acknowledged objects. For an append in flight, the writer cannot tell (A) a lost confirmation, after which the needle is a duplicate that must be
erased, from (B) a rollback after the 201. Until the seal, the audit also counts a short open replica.

**Tests.** `TestReplicaShortenedUnderItsProcessLosesNoNeedle`, `TestModelFindsTheLossIfOneCountIsExact`, `TestWritersLengthIsExactOnlyIfAnotherProcessHasNoUnknownNeedle`.
`TestWriterKeepsANeedleThatItMayHaveAcknowledgedBeforeARollback` is expected to fail: the stores hold an acknowledged needle at the writer's next sequence number, and its connections are broken.
Its first form required that a hedge's loser be kept, which no right fix could do. Two tests that asserted the least count assert the second least.

**Cost.** Two calls within the site for each seal by a writer. More lengths are provisional, and a crash can leave an unacknowledged needle that makes a short replica need a repair.
