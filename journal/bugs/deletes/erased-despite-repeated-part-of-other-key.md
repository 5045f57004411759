# `erased` ignored the first attempt of a part that was aborted under another key

Status: fixed

- **Found by** a model reading the [fix for the object's own key](erased-despite-repeated-part-of-aborted-upload.md).
- **Symptom:** a part was sent twice and aborted, and a PUT stored the same content under another key. After a takedown, `erase --wait` exited with 0 while four nodes had the first attempt. With one attempt, none had it.
- **Cause:** an abort records only the last attempt in its content group, and the check follows no links of a mere match of size and checksum.
- **Fix:** the write that repeats a part records the earlier attempt in that group too.
- **Test:** `TestEachAttemptOfAnAbortedPartIsRecordedInItsContentGroup`.
- **Cost:** a record for each repeated part. The erasure of an equal object under another key is `pending` until that attempt is purged, also if its upload is open or completed. The attempt becomes trash after `table.garbage_delay`, and stays for `directory.trash_retention`: 73 hours by default. `admin erase` of the ID in the `pending` row ends the second wait. If the repeat fails after its record is committed, the record names a live part. `erase` does not purge that, and stays `pending` until the part is deleted and purged, or confirmed with `admin confirm-in-use`. Attempts that earlier builds replaced have no record.
