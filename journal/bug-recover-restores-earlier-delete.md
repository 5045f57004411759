# `recover --since` stored an object again that its user had deleted before that time.

Status: narrowed

- **Found by:** a model reviewing the code.
- **Symptom:** a job had repeated the delete within the time range.
- **Cause:** the log does not tell a repeat from a first delete.
- **Fix:** the selection skips and reports each object whose first tombstone is more than 2 s older than `--since`. Merging makes a tombstone look up to a third younger, and such an object is still selected if that moves it into the range.
- **Test:** `TestRecoverySkipsAnObjectThatWasDeletedEarlier`. `TestMergedTombstoneKeepsTheTimeOfItsFirstDelete` is an expected failure.
- **Cost:** a call of the directory for each page of a log.
