# `recover --deleted-by` skipped objects whose delete the same token repeated meanwhile.

Status: fixed

- **Found by:** a model reviewing the fixes of the operator's tools.
- **Symptom:** it selected 47 to 49 of 50, and exited with 0.
- **Cause:** it compared the token's entries with all entries, in two searches without an end time. A repeat between them counted as another token's.
- **Fix:** it repeats both searches for such objects, up to five times, and fails if some remain undetermined. Reading the token's entries last would not do: a repeat could then hide another token's delete.
- **Test:** `TestRecoveryByTokenToleratesItsConcurrentRepeats`.
- **Cost:** one more search of each log with another token's delete of a selected object.
- **Later:** the [delete history](../../decisions/directory/delete-history.md) replaced this use of the logs, and the tests of it.
