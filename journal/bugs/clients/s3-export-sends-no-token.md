# The S3 export copied nothing from a private cluster.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** every read got 401.
- **Cause:** the script did not send the token.
- **Fix:** it sets `RCLONE_HTTP_HEADERS`.
- **Test:** `TestS3GuideCopiesObjectsBothWays`.
- **Cost:** none.
