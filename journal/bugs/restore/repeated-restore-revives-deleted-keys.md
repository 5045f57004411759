# A restore after an interrupted one brought deleted S3 keys back

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** the operator began with an older file, interrupted it during the names, and restored the newest. Keys that were deleted between the two backups answered 200.
- **Cause:** the name table commits each page at once, and a backup has no tombstones of names, so the result was the union of both files.
- **Fix:** the restore's session with the table is named by a hash of the file. A restore refuses a table that has had the session of another file, and says to bootstrap that directory again. The same file can be repeated.
- **Test:** `TestRestoreDoesNotMixTheNamesOfTwoBackups`.
- **Cost:** one more bootstrap when the file changes.
