# The feed of deletes answers 410 after concurrent deletes in the other site.

Status: open

- **Found by:** a model's [recorded check](../../reviews/tenants-recorded-check.md), in both runs, within a second of overlapping deletes in site b.
- **Cause:** pushes of the outbox are concurrent, so the receiver can apply them out of order. `indexHistoryRecord` takes the late record for one of another branch: it raises `LossUnixMilli`, and does not index the record.
- **Effect:** that site refuses every earlier cursor, and those that began in the other site. No delete is skipped silently.
- **Possible fix, not built:** index a record whose position is free, and advance the head only over consecutive positions. Scans, trims and abandoned branches need their own rule.
- **Test:** `TestFeedHasNoGapAfterReorderedPushes`.
