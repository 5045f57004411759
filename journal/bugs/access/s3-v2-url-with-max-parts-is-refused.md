# A default presigned URL for ListParts fails with `MaxParts`

Status: fixed

- **Found by:** a model testing the clients. boto3's URL got 403.
- **Cause:** every parameter counted as signed, but Signature Version 2 does not sign those that page through the parts.
- **Fix:** beside a signed `uploadId`, `max-parts` and `part-number-marker` may be unsigned.
- **Test:** `TestV2ResourceHasOneReading`.
