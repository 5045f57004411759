# The S3 import exited with 0 and omitted a whole prefix if a key had the prefix's name

Status: fixed

**Found by** a model testing the clients, with the keys `2027` and `2027/0.jpg`.

**Cause.** Without a trailing slash, rclone takes a source for one file if such a key exists.

**Fix.** The script appends the slash.

**Test.** `TestS3ImportIgnoresAKeyNamedLikeItsPrefix`.

**Cost.** None.
