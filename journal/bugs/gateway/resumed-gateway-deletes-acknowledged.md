# A gateway that resumes from a snapshot of its memory can delete acknowledged objects

Status: narrowed

**Found by** a model reading the journal, in which the recovery model asserted the loss. It has not been staged on real processes, which takes a VM.

**Cause.** An upload is in progress at the snapshot, and is acknowledged afterwards. The machine stops before it reports a count that covers the needle, normally within seconds. The resumed process sees broken connections, and discards the needle as a lost attempt, an abandoned upload or a withdrawn proposal. [Every process and disk](../directory/memory-rollback-seals-short.md) looks as after a pause in which the confirmations were lost.

**Fix.** Keeping the needle is safe in both executions. If the guest's monotonic clock continues from the snapshot, the gateway's elapsed time lags behind that of the other processes.
It compares the two after each decision to discard, with the leader, and before each hedge or retry, with a store. At a lag of over 3 s it keeps the needles of all unsettled uploads, and reports them as unacknowledged, as after a crash.

If the guest's clock counts the interval, the gateway looks like any paused process. So it also keeps those needles after every pause of over 3 s. That was first left out, because `erasure-status` of equal content is then `pending` until the kept object is deleted. But keeping data comes before erasing on time.

**Rejected.** A check in the leader misses a hedge, which the stores of both sites report to their own directories. Ending the process would stop every gateway at `confirm-time`, which advances the leader's time.

**What remains.**

| case | why |
|---|---|
| The resumption follows the snapshot within 3 s. | Noisy machines pause often for less, and each kept needle is a leak. |
| The guest's clock omits the interval while the elapsed time is not exact, as after a restart of all processes during a cut. | The counts of running processes then differ. |
| The resumed gateway is killed between a write of its orphan file and its next contact with the directory. | Its successor has no earlier time. |
| The snapshot falls between a store's answer and the hedge, or precedes an append that the resumed process repeats only after it has detected the lag. | The needle is not among those that are kept. |

An exact fix needs evidence of each acknowledgement outside the machine: a message to a store before every `201`.

**Cost.** One call within the site before each hedge, retry and batch of discards. A hedge waits while no other store of the gateway's open volumes answers.
After a pause or a lag, also one from `confirm-time` or a suspended VM, an upload in progress gets no further attempt, and its needle stays if it fails.

**Tests.** `TestResumedWriterKeepsTheNeedleOfAnAppendInProgress`, `TestResumedProcessDiscardsNoNeedleOfAnUploadInProgress`, `TestHeartbeatDetectsTheLagThatItCorrects`, `TestPauseKeepsOnlyTheNeedlesThatWereUnsettledThen`.
`TestRollbackDuringAnUploadKeepsItsAcknowledgedNeedle` has no clock, and is expected to fail.
