# `erasure-status` said `erased` while a removed disk had an expired copy.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** a recovered object was `erased` once its original's volume had expired, although a removed node had that original.
- **Cause:** the drop of an expired volume deletes the links to its copies, which include tus chunks.
- **Fix:** a site keeps such a volume's record while anything would keep its erasure `pending`. The command itself is unchanged, as mixed builds require.
- **Test:** `TestLinkToAnExpiredCopyStaysUntilItsRemovedDiskIsDestroyed`.
- **Cost:** those records and links stay until the first sweep after `confirm-destroyed`.
