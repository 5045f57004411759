# `erased` ignored the first attempt of a part that was aborted under another key

Status: fixed

- **Found by** a model reading the [fix for the object's own key](erased-despite-repeated-part-of-aborted-upload.md).
- **Symptom:** a part was sent twice and aborted, and a PUT stored the same content under another key. After a takedown, `erase --wait` exited with 0 while four nodes had the first attempt. With one attempt, none had it.
- **Cause:** an abort records only the last attempt in its content group, and the check follows no links of a mere match of size and checksum.
- **Fix:** the write that repeats a part records the earlier attempt in that group too.
- **Test:** `TestEachAttemptOfAnAbortedPartIsRecordedInItsContentGroup`.
- **Cost:** a record for each repeated part. The erasure of an equal object under another key is `pending` until that attempt is discarded, after `table.garbage_delay`, also if its upload was completed. Attempts that earlier builds replaced have no record.
