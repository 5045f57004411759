# Without a spool, unread S3 listings block other tenants' listings

Status: open

- **Found by:** a model reading [the fix for slow XML bodies](s3-stalled-xml-without-spool-blocks-deletes.md).
- **Symptom:** with `spool_size = 0` and `read_memory = 64MiB`, six unread listings of 4 MB gave another tenant's listing `SlowDown` for 10 s. Its PUT, GET and DeleteObjects succeeded, the pool kept its limit, and listings resumed once the clients had left. 145 unread listings of ordinary keys had no effect, probably because their sockets took the bytes.
- **Cause:** a response that can move neither to its socket nor to the spool keeps its bytes in `s3_read_memory`. Downloads do the same in their pools. By the code, the responses of DeleteObjects do so in `s3_write_memory`.
- **Why it stays:** a download may pause for an hour, so the gateway must keep those bytes, and memory is its only place for them. At the pool's limit it must either refuse new listings or reset paused responses, among them those of deletes that have taken effect.
  It gives the retryable error. No change was built.
- **Left to try:** a share of each pool for each tenant, which would confine the refusals to the slow clients' tenant.
- **Test:** `TestUnreadListingsWithoutASpoolLeaveMemoryToOthers` is expected to fail.
