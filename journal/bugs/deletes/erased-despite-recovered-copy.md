# `erased` ignored the object that a recovery had made, or had failed to finish.

Status: fixed

- **Found by:** a model testing tenants and the feed.
- **Symptom:** the old ID was `erased` while the recovered object was served. After a cut during `recover`, both IDs were `erased` while four nodes had the content.
- **Cause:** only the new object was linked to its original, and the ledger took it as acknowledged before that link was committed.
- **Fix:** one commit links both directions, and a failed recovery is recorded as unacknowledged. `confirm-in-use` ends the wait for a live copy.
- **Test:** `TestRecoveredObjectInheritsTheLinkToUnknownChunks`, `TestRecoveryDiscardsItsObjectAfterAConcurrentTakedown`, `TestLiveCopyKeepsAnErasurePendingUntilItIsConfirmed`.
- **Cost:** one more link for each recovery. Earlier recoveries lack it.
