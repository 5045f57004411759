# The export to S3 omitted every object with a file name, and exited with 0

Status: fixed

**Found by** a model testing the clients, with `Content-Disposition: attachment; filename="photo.jpg"`. The IDs appeared in `skipped.txt`, like deleted ones.

**Cause.** Judging by its behaviour, rclone's HTTP backend renames an object to that file name, which the list of IDs then excludes.

**Fix.** The script [stages the objects with `curl`](s3-export-decodes-gzip.md).

**Test.** `TestS3ExportCopiesTheStoredBytesOfEveryLiveObject`.

**Cost.** See that entry.
