# The feed of deletes answered 410 after concurrent deletes in the other site.

Status: fixed

- **Found by:** a model's [recorded check](../../reviews/tenants-recorded-check.md), in both runs, within a second of overlapping deletes in site b.
- **Cause:** pushes of the outbox are concurrent, so the receiver could apply them out of order. `indexHistoryRecord` takes the late record for one of another branch: it raises `LossUnixMilli`, and does not index the record.
- **Effect:** that site refused every earlier cursor, and those that began in the other site. No delete was skipped silently.
- **Fix:** the receiving leader's `PushSequencer` proposes a push only after the preceding delete record is queued, so commits still overlap. After 1 s it refuses the push, and the sender repeats its unconfirmed entries. If the same record times out again, and the sender has no earlier unconfirmed push, the push commits, and the feed answers 410. The first version lacked that condition, so two losses of one push in a row caused a needless 410.
- **Second cause:** the group dropped a queued proposal whose call had ended, or refused it during a transfer of leadership, after its successor had been released. A sender's election ends its calls one by one, and a starved receiver has a queue, which fits the 410 of [a saturated run](../../reviews/version-6-range-recovery.md). That run was not repeated.
- **Second fix:** the ordered proposals share one context, which ends with the term or with the first failure. The Raft loop cancels it before it appends anything later. The detection of gaps is unchanged.
- **Not chosen for it:** releasing a successor only once its predecessor is appended. Each push would then need a sync of its own.
- **Not chosen:** advancing the head only over consecutive positions. A record that a rollback has lost would stop the feed without an error.
- **Test:** `TestFeedHasNoGapAfterReorderedPushes`, which now passes the pushes through the sequencer, `TestPushWithoutPredecessorIsRefusedOnce` and `TestPushNeverOvertakesAnUnconfirmedOne`. For the second cause, `TestPushThatExpiresInTheQueueIsNotOvertaken` and `TestRefusedPushCancelsItsSuccessorBeforeItsCommitReturns`.
- **On a cluster:** 64 clients uploaded and deleted in both sites for 15 s. Without the fix, the feeds answered 410 41 times in 14,761 deletes (one run). With it, they never did, and both had all 9,276 and 12,943 deletes of two runs. The load of the machine differed, so the runs do not compare speed.
