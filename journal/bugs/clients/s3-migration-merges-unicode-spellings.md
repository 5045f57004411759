# The documented migration of a bucket dropped a key, and its check passed

Status: fixed

**Found by** a model testing the clients, with `café.jpg` in the composed and in the decomposed form.

**Cause.** rclone normalizes names unless told otherwise, and took the second key for a duplicate.

**Fix.** The documented `rclone sync` and `rclone check` have `--no-unicode-normalization`. The page also says that `Expires` is not copied, which the finder saw once.

**Test.** `TestS3MigrationKeepsBothUnicodeSpellingsOfAKey`.

**Cost.** None.
