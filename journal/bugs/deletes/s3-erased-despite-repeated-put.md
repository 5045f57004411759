# `erased` ignores the object that a repeated S3 write replaced.

Status: narrowed

- **Found by:** a model testing the public interfaces.
- **Symptom:** after a repeated PutObject, a takedown and `erase --wait` exited with 0 while four nodes had the first object.
- **Cause:** the garbage queue has the replaced IDs, but nothing linked them to their successor.
- **Fix:** PutObject and CopyObject read the key first, and commit a link to a current object of the same size and checksum.
- **Open:** an attempt that binds between that read and the write, a failed read, and repeated parts or multipart uploads get no link. The table's leader knows the replaced IDs exactly, and could return them with the write's outcome.
- **Test:** `TestRepeatedPutIsLinkedToTheObjectThatItReplaces`, whose last assertion is expected to fail.
- **Cost:** one read of the name table for each such write.
