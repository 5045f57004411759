# Slow S3 clients failed other tenants' listings and deletes

Status: fixed

**Found by** a model reviewing the S3 API: 78 unread listings, or eight slow XML bodies. DeleteObjects got `SlowDown` after it had deleted the keys.

**Cause.** A document held its memory for as long as its client took, and a response was charged after the write.

**Fix.** A large body arrives in the spool, and above 64 KiB only once the bucket is authorized. A response moves there if its client is slow while memory is short. A request reserves before it works, and its response is never refused.

**Cost.** An XML body above 16 KiB costs a temporary file, and one above 64 KiB a further lookup of the bucket.

**Test.** `TestS3DocumentsOfSlowClientsLeaveMemoryToOthers`. It replaces a test that asserted the refusal.
