# The JavaScript SDK's presigned uploads always failed

Status: fixed

**Found by** a model testing outside clients.

**Cause.** The SDK puts the checksum of an empty body into the URL, and the gateway enforced it.

**Fix.** A PUT ignores a checksum in the query if it is that of no bytes. Any other, and any header, is enforced.

**Cost.** Such a URL cannot restrict an upload to an empty body by its checksum.

**Test.** `TestS3API/outside-clients`.
