# A self-copy with a new checksum undid concurrent changes of tags and the ACL

Status: fixed

- **Found by:** a model testing object properties, with a linearizability check of each key. No release has it.
- **Symptom:** PutObjectAcl with `private` got 200 while the copy was in progress. After the copy, the object was public again. Tags reverted in the same way.
- **Cause:** such a copy copies the bytes, and required only the source's ETag and ID. An update of the row keeps both.
- **Fix:** it requires the row's version. After a conflict it applies its directives to the current row, if that has the same ETag, and binds the same copy again.
- **Cost:** one lookup and one write for each conflict.
- **Test:** `TestS3API/checksum-copy`.
