# Browsers could not read S3's errors for an expired URL, a quota or a link cut

Status: fixed

**Found by** a model testing with Chromium, which reported only "Failed to fetch".

**Cause.** The CORS rules came with the lookup of the bucket, which these refusals precede.

**Fix.** A refusal of a request with `Origin` looks the bucket up.

**Cost.** Such a refusal takes up to 400 ms longer. Beyond 64 such lookups at a time, or without the name table, it has no CORS header.

**Test.** `TestS3API/outside-clients`.
