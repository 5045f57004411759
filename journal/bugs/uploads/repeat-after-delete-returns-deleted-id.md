# The repeat of an upload got 201 with a deleted ID

Status: fixed

- **Found by** a model ranking the known issues. The manual documented it, although it breaks promise 2.
- **Symptom:** an application that derives its keys from the content uploaded a photo again after its delete. It got the first ID, which answers 404, and the second copy was discarded.
- **Fix:** before a gateway returns an ID that an earlier request has stored, it asks a directory for the tombstone, and answers 410. That covers keys, signed paths, and `HEAD` and `PATCH` of a complete tus upload.
- **Rejected:** asking a store. It may learn of an acknowledged delete only with its next lease, so a prompt repeat would still get the ID. Storing a new object under the old key would let a late retry undo a delete.
- **Cost:** one directory call for each repeat, and none for a first upload. After 50 ms the other site's directory is asked too. With neither, a repeat gets 503.
- **Tests:** `TestKeyedRepeatAfterADeleteIsRefused`, `TestRepeatToASignedPathAfterADeleteIsRefused`, `TestTusUploadReturnsNoDeletedID`, `TestRepeatNeedsEitherDirectory`. The history checker now reports such a 201.
