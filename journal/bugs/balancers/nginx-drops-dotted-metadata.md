# nginx dropped metadata whose name has a dot

Status: fixed

- **Found by:** a model testing outside S3 clients.
- **Symptom:** a native upload got 201 and lost `Haystore-Meta-exif.make`. PutObject got 403, since the field was signed.
- **Cause:** `underscores_in_headers` admits only underscores. nginx ignores names with other punctuation.
- **Fix:** `ignore_invalid_headers off`.
- **Cost:** none.
- **Test:** `TestBalancersAnswerLikeAGateway`.
