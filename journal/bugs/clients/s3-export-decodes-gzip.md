# The export to S3 altered objects with `Content-Encoding: gzip`

Status: fixed

**Found by** a model testing adoption. 77 stored bytes of `text/vtt` became 3,108 of `application/octet-stream`, and a repeat kept the wrong copy.

**Cause.** rclone's HTTP client asks for gzip, and decodes the response.

**Fix.** The script in `docs/s3.md` stages 1,000 objects at a time with `curl`, and uses rclone only for the bucket. A repeat replaces a copy that differs. Only a gateway's `not_found` puts an ID into `skipped.txt`; any other failure gives exit code 1.

**Not chosen.** `--no-gzip-encoding --http-no-head`. It fixes this bug and [the file names](s3-export-skips-objects-with-filename.md), but runs with [a rate-limited key](s3-export-fails-with-key-rate.md) still failed.

**Test.** `TestS3ExportCopiesTheStoredBytesOfEveryLiveObject`.

**Cost.** The script needs `curl` and disk space for 1,000 objects, and downloads one at a time.
