# After a directory rollback, `erasure-status` ignored the disk of a removed node.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** the command said `erased` while the removed node had the bytes.
- **Cause:** the directory knew the disk from its snapshot, but the disk never reported its newer shards, so its removal recorded none.
- **Fix:** a volume that may predate the last rebuild, restore or rollback waits for `confirm-destroyed` of every abandoned disk of the site.
- **Test:** `TestErasureWaitsForANodeThatIsRemovedAfterARollback`.
- **Cost:** such volumes also wait for removed disks that never held them.
