# rclone cannot overwrite or delete a restored key whose object is gone

Status: narrowed

- **Found by** a model testing names.
- **Symptom:** keys were overwritten or deleted after a backup, and their old objects were collected. After the restore, `rclone copyto` and `rclone deletefile` failed for those keys.
- **Cause:** the restored name refers to a deleted object. HEAD checks the content since the [fix for takedowns](s3-takedown-answers-304.md), and answers 503 for it. rclone sends HEAD first.
- **What was done:** HEAD is unchanged. A restore now [replays the later writes of names](restore-loses-later-names.md), which removes the usual cause. The runbook "Accept a loss of names" names the repair: a plain PutObject or DeleteObject.
- **What remains:** after a restore with incomplete name logs, or an accepted rollback, rclone still cannot repair such a key.
- **Not tried:** letting HEAD fail only for a takedown.
- **Test:** `TestRestoreKeepsTheWritesOfNamesSinceTheBackup` covers the replay. `TestS3API/deleted-content` is expected to fail for HEAD, and checks the repair by PutObject.
