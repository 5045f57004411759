# `erased` ignored the first attempt of a repeated part of an aborted upload

Status: fixed

- **Found by** a model testing the [upload groups](erased-despite-interrupted-multipart-upload.md).
- **Symptom:** a part was sent twice, its upload was aborted, and a PUT stored the content. After a takedown, `erase --wait` exited with 0 while four nodes had the part's first attempt.
- **Cause:** the upload group has only the last attempt, and `describeUnusedParts` discarded its link to the first.
- **Fix:** a part counts as erased only with its linked copies. The row has the detail of the first pending part.
- **Rejected:** following the links of the needles that only have the same checksum. An unbound S3 object links to the one that its key still has, so the row would advise deleting another key's object.
- **Test:** `TestErasureWaitsForTheOtherUploadsOfItsKey`.
- **Cost:** a further check for each repeated part.
