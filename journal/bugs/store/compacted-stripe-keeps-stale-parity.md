# Stale parity was not rewritten after `admin compact`.

Status: fixed

- **Found by:** a model following the testers' leads.
- **Symptom:** a stripe whose parity purge kept failing still had five usable fragments after 120 s.
- **Cause:** `isPurgeDue` subtracted the trash that the compaction had dropped from the purgeable needles, and got zero.
- **Fix:** after failed purges, a pending erasure or a missed purge makes the rewrite due.
- **Test:** `TestFailedPatchesAreRewrittenAfterACompactionHasDroppedTrash`.
- **Cost:** none.
