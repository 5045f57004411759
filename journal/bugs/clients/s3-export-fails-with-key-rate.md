# With a rate-limited key, the export to S3 copied nothing

Status: fixed

**Found by** a model testing the clients, with 150 objects and a key of `--rate 20`.

**Cause.** rclone sent a HEAD for every ID before it copied any, and one 429 ended the attempt.

**Fix.** The script [stages the objects with `curl`](s3-export-decodes-gzip.md), which obeys `Retry-After`.

**Test.** `TestS3ExportCopiesTheStoredBytesOfEveryLiveObject`.

**Cost.** See that entry.
