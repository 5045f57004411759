# `directory backup --from-disk` succeeded without a corrupt end of the log

Status: fixed

- **Found by** a model testing the delete history.
- **Symptom:** with a bit flipped 28 KB before the end of a member's write-ahead log, the backup had fewer tombstones, and the exit code was 0.
- **Cause:** Pebble looks for proof of corruption only in later blocks of 32 KiB. Without one it assumes a torn write, and ends the replay without an error.
- **Fix:** `findUnreadTail` checks that each replay ended at [the log's trailer](backup-ignores-truncated-log.md). Otherwise the command keeps the backup, which may have the last copy of the keys, and exits with 1.
- **Tests:** `TestUnreadTailOfTheWriteAheadLogIsReported`, `TestRunbookRestoreWritesAfterAFailedCommand`.
