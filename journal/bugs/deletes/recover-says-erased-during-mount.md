# `recover` said that the bytes were erased while their holders were starting, or a disk was missing.

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** the same command succeeded later.
- **Cause:** "not held" from every store that answered counted as erasure.
- **Fix:** it needs the same evidence as `erasure-status`, and otherwise says to try again.
- **Test:** `TestRecoveryReportsErasureOnlyIfTheStoresConfirmIt`.
- **Cost:** none.
