# A process whose VM was rolled back with its memory could seal a volume too short, or delete acknowledged objects.

Status: fixed

**Found by** a model reading the sealing rules. A model testing the fix rolled back the memory of a gateway without a store five times, and all 2,742 objects survived.

**How it showed.** The recovery model, given a store with an old count and the old rule, loses an acknowledged needle. On real processes, with a build patched to forget 20 appends, 2 of 60 acknowledged
objects answered 404.

**Cause.** The count of any one process that had run since the volume's creation was exact, and the least one won. Longer replicas were then removed.
A rolled-back *writer* also discarded the needles of the appends and uploads that it then saw fail, whose sequence numbers it had acknowledged after the snapshot.

**Fix.** An exact length takes two such processes, and is the second least count. The leader compares the writer's count with another store's before it accepts it. A single count is provisional.
Taking the greatest count would repair more replicas after each crash of a writer.

Every delete that no client asked for carries the writer's counts for its open volumes, and for those closed since its last such delete. If a minimum length exceeds the committed count, or a length the
appended count, the leader commits nothing. The gateway then removes its orphan file and exits. With that, the patched build served 60 of 60 objects. A log also fails if a store confirms more
records than it has sent. Comparing the stored needle with the one sent was rejected at first: an upload in progress at the snapshot sends the very bytes that were acknowledged.

That left the snapshots after which no count was reported. From cluster version 4 on, [a store compares the header](../../decisions/gateway/last-attempt-wins.md#a-rolled-back-writer) before an unconfirmed attempt is discarded or sealed away,
which protects every upload that began after the snapshot.

**The upload in progress** is [a separate bug](../gateway/resumed-gateway-deletes-acknowledged.md). For an upload in progress at the snapshot, these executions leave the same bytes in every process and on every disk:

| | A | B |
|---|---|---|
| 1 | All four stores sync the needle. | The same, and a snapshot is taken. |
| 2 | The VM is paused, and the confirmations are lost. | The gateway answers `201`. No count is reported. |
| 3 | It resumes with broken connections. | It resumes from the snapshot, with broken connections. |

In A nobody has the ID, so nobody could ever delete the needle. In B the client has it. Keeping the needle would keep the first attempt of every retried or abandoned upload.
A later count still protects such an upload, unless the gateway is killed between a discard and its next contact with the directory: its successor reads the orphan file, and has no counts.
Until the seal, the audit counts a short open replica.

**Tests.** `TestReplicaShortenedUnderItsProcessLosesNoNeedle`, `TestModelFindsTheLossIfOneCountIsExact`, `TestWritersLengthIsExactOnlyIfAnotherProcessHasNoUnknownNeedle`,
`TestDiscardIsNotCommittedIfTheWriterLacksRecordedNeedles`, `TestRolledBackProcessAndItsSuccessorDiscardNothing`, `TestLogFailsIfAReplicaHasRecordsThatItDidNotSend`.
`TestWriterKeepsANeedleThatItMayHaveAcknowledgedBeforeARollback` covers a reused sequence number: the stores hold an acknowledged, unreported needle at the writer's next sequence number, and its connections are broken.
Its first form required that a hedge's loser be kept, which no right fix could do. Two tests that asserted the least count assert the second least.

**Cost.** Two calls within the site for each seal by a writer. More lengths are provisional, and a crash can leave an unacknowledged needle that makes a short replica need a repair.
For each call with discards, the leader reads the records of the gateway's open volumes, normally four. A rolled-back gateway's true duplicates stay. Two optional message fields.
