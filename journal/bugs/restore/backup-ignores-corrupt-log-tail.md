# `directory backup --from-disk` succeeded without a corrupt end of the log

Status: fixed

- **Found by** a model testing the delete history.
- **Symptom:** with a bit flipped 28 KB before the end of a member's write-ahead log, the backup had fewer tombstones, and the exit code was 0.
- **Cause:** Pebble looks for proof of corruption only in later blocks of 32 KiB. Without one it assumes a torn write, and ends the replay without an error.
- **Fix:** `findUnreadTail` checks that each replay ended at the log's trailer or at the end of its file. Otherwise the command keeps the backup, which may have the last copy of the keys, and exits with 1.
  A power loss can leave the same bytes, and the message says so.
- **Recycled files.** Pebble overwrites old logs, so after a kill the last record is followed by the rest of an old one, without its checksum. Corruption confined to that span looks the same.
  If an intact older chunk follows within the block, and the span has neither this log's number nor a zeroed sector, the command warns and exits with 0.
  Failing would fail nearly every killed member, and disabling the recycling would add a metadata write to every commit.
- **Tests:** `TestUnreadTailOfTheWriteAheadLogIsReported`, `TestRunbookRestoreWritesAfterAFailedCommand`.
- **Limit:** a file truncated exactly between two records equals that of a member which was killed earlier.
