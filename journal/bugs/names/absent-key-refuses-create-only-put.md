# A key that was neither found nor listed refused `If-None-Match: *`

Status: fixed

**Found by** a model testing restores. After an accepted loss of a key's delete, GET gave `NoSuchKey` and the listing omitted the key, but a create-only PUT got 412.

**Cause.** Reads and listings hide a row whose content is deleted, but the table evaluates a write's condition against it.

**Fix.** After such a refusal the gateway reads the key. If its content is deleted, it repeats the write on condition that the row is unchanged, so only one of several concurrent writes succeeds.
This covers PutObject, CopyObject, CompleteMultipartUpload, and access keys without the scope `delete`. Deleting the row first was rejected: the unknown outcome of that delete would be taken for that of the write.

**Cost.** Each refused create-only write also costs what a HEAD does. If that read fails, the answer stays 412.

**Test.** `checkS3DeletedContent`, the case `deleted-content` of the S3 tests.
