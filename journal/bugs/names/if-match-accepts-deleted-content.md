# `If-Match` succeeded on an S3 key whose content was deleted

Status: fixed

**Found by** a model reading the fixes of cluster version 5.

**How it showed.** After a takedown by ID, GET gave `NoSuchKey`, but a PUT with the old ETag got 200. So did GetObjectTagging and GetObjectAcl.

**Cause.** The table evaluates a condition against the row, which outlasts its content.

**Fix.** Before a write or a delete with `If-Match`, the gateway checks the content as a HEAD does, and answers `NoSuchKey` if it is deleted. The two reads check it too.

**Cost.** Such a write also costs what a HEAD does, and gets 503 while no holder of the old content answers.

**Test.** `deleted-content` of `TestS3API`.
