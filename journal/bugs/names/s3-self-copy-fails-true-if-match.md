# Concurrent copies of an S3 key to itself got 412 although `If-Match` was true

Status: fixed

- **Found by:** a model testing [the fix that caused it](s3-self-copy-undoes-delete.md). No release has it.
- **Symptom:** four clients replaced one key's metadata. 28 of 40 copies got 412 with `If-Match`, and 29 of 40 got 409 without.
- **Cause:** every such copy required the source's ID, which each copy changes. That failure was reported as one of the client's own condition.
- **Fix:** a copy that replaces the metadata requires only the ETag, and [now repeats its write](s3-self-copy-undoes-update.md) while the key has that. A condition that the gateway has added fails with 409.
- **Cost:** none.
- **Test:** `TestSelfCopyAlwaysRequiresItsSource`.
