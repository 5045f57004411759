# rclone could not overwrite a restored key whose object was gone

Status: fixed

- **Found by** a model testing names.
- **Symptom:** keys were overwritten or deleted after a backup, and their old objects were collected. After the restore, `rclone copyto` and `rclone deletefile` failed for those keys.
- **Cause:** the restored name refers to a deleted object. HEAD checks the content since the [fix for takedowns](s3-takedown-answers-304.md), and answered 503 for good. rclone sends HEAD first.
- **Fix:** a restore [replays the later writes of names](restore-loses-later-names.md), which removes the usual cause. After incomplete logs or an accepted rollback, such a key is absent for reads and listings, as after a takedown:
  the content has a tombstone, and a second lookup shows that the name still has it. rclone then uploads it again, and finds nothing to delete.
- **Rejected:** answering HEAD from the row. If the lost overwrite had equal content, `rclone move` would skip the upload and delete its source.
- **Cost:** a listing keeps about 4 MiB of tombstones in memory at most. `rclone deletefile` reports such a key as not found.
- **Test:** `TestS3API/deleted-content`, `TestListingOmitsTakenDownNamesAndTheirCommonPrefixes`.
