# The documented import and migration failed on keys with `‛`

Status: fixed

- **Found by:** a model testing the clients. The fix found the migration.
- **Symptom:** both omitted keys such as `a‛b`, and exited with an error.
- **Cause:** rclone's encodings take that character for their escape, so it requested another key than it had listed.
- **Fix:** both use the encoding `Raw`, the import also for its local files. Those would then follow a `..` segment out of the staging directory, so the import skips such keys itself, and lists them in `skipped.txt` as before.
- **What failed:** the encoding `None` still has the escape.
- **Cost:** both need rclone 1.68 or later.
- **Tests:** `TestS3ImportAccountsForEveryKey`, and `TestS3API` in its script for rclone.
