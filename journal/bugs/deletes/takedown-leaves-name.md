# The S3 key of a taken-down object answered 503 for ever.

Status: fixed

- **Found by:** the model that wrote the S3 API.
- **Cause:** a takedown took only IDs, and no index leads from an ID to its row. A tombstone alone cannot give a 404, because an overwrite leaves one too.
- **Fix:** a GET answers `NoSuchKey` if the content has a takedown mark, and a later lookup still returns that ID. `admin takedown s3://BUCKET/KEY` also deletes the row, once both sites have the tombstones.
  That delete is conditional on the ID, because an overwrite with the same content has the same ETag.
- **Rejected:** a scan for the ID reads up to 24 GiB for each takedown.
- **Tests:** `TestS3API/takedown`, `TestConditionOnAnIDDetectsAnOverwriteWithTheSameETag`.
