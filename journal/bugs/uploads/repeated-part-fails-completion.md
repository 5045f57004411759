# A late attempt of a part failed the completion of its S3 upload.

Status: fixed

- **Found by:** a model that recorded S3 clients under load.
- **Symptom:** CompleteMultipartUpload got `400 InvalidPart`, which clients do not retry, although every listed ETag was current throughout.
- **Cause:** the name table compares each part's object ID. A repeated part with the same bytes has a new ID, and committed between the completion's read and its write.
- **Fix:** after that refusal the gateway reads the parts again and compares their ETags. The third refusal gives 503.
- **Test:** `TestS3API`, subtest `repeated-part`.
- **Cost:** none.
