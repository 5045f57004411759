# rclone could not copy or move an S3 object between 4 and 4.656 GiB

Status: fixed

- **Found by:** a model reading rclone's defaults. Staged with a `max_object_size` of 8 MiB, `rclone copyto` of a multipart object of 20 MiB got `EntityTooLarge`.
- **Cause:** rclone copies up to 4.656 GiB in one request, as S3 allows. A gateway applied `max_object_size` to that, although the source was stored already.
- **Fix:** `max_object_size` limits only a request's body. A copy may have 5 GiB, and still counts against the quota.
- **Cost:** a copy can store one object above `max_object_size`, as a multipart upload could before.
- **Test:** `TestS3API/large-copy`. No copy above 4 GiB was run.
