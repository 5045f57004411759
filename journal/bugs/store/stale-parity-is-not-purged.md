# Stale parity could not be purged if the missed purge exceeded one batch.

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** a parity holder missed the erasure of two clips of 5 MiB. Each later purge failed with "no copy has needle intact", and live clips got 503 with four fragments up.
- **Cause:** a batch read the overlapping needles of later batches, which the data fragments had already purged. With a holder down, the fallback rewrite waited for the volume's phase.
- **Fix:** every batch encodes blank records for the needles that no data fragment still has, and loads the holders' purged sets anew. The fallback starts at once.
- **Test:** `TestStaleParityIsPurgedInSeveralBatches`, `TestLaterBatchDecodesFromThePatchedParity`, `TestFailedPatchesAreRewrittenAfterACompactionHasDroppedTrash`.
- **Cost:** each batch reads the indexes again.
