# The feed of deletes answered 410 after concurrent deletes in the other site.

Status: fixed

- **Found by:** a model's [recorded check](../../reviews/tenants-recorded-check.md), in both runs, within a second of overlapping deletes in site b.
- **Cause:** pushes of the outbox are concurrent, so the receiver could apply them out of order. `indexHistoryRecord` takes the late record for one of another branch: it raises `LossUnixMilli`, and does not index the record.
- **Effect:** that site refused every earlier cursor, and those that began in the other site. No delete was skipped silently.
- **Fix:** the receiving leader's `PushSequencer` proposes a push only after the preceding delete record is queued, so commits still overlap. After 1 s it refuses the push, and the sender repeats its unconfirmed entries. If the same record times out again, and the sender has no earlier unconfirmed push, the push commits, and the feed answers 410. The first version lacked that condition, so two losses of one push in a row caused a needless 410. A proposal that is dropped after it was queued still can, by the code.
- **Not chosen:** advancing the head only over consecutive positions. A record that a rollback has lost would stop the feed without an error.
- **Test:** `TestFeedHasNoGapAfterReorderedPushes`, which now passes the pushes through the sequencer, `TestPushWithoutPredecessorIsRefusedOnce` and `TestPushNeverOvertakesAnUnconfirmedOne`.
- **On a cluster:** 64 clients uploaded and deleted in both sites for 15 s. Without the fix, the feeds answered 410 41 times in 14,761 deletes (one run). With it, they never did, and both had all 9,276 and 12,943 deletes of two runs. The load of the machine differed, so the runs do not compare speed.
