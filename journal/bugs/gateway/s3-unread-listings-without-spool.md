# Without a spool, unread S3 listings block other tenants' listings

Status: narrowed

- **Found by:** a model reading [the fix for slow XML bodies](s3-stalled-xml-without-spool-blocks-deletes.md).
- **Symptom:** with `spool_size = 0` and `read_memory = 64MiB`, six unread listings of 4 MB gave another tenant's listing `SlowDown` for 10 s. Its PUT, GET and DeleteObjects succeeded, the pool kept its limit, and listings resumed once the clients had left. 145 unread listings of ordinary keys had no effect, probably because their sockets took the bytes.
- **Cause:** a response that can move neither to its socket nor to the spool keeps its bytes in `s3_read_memory`. Downloads do the same in their pools. By the code, the responses of DeleteObjects do so in `s3_write_memory`.
- **Fix:** once the spool has refused one of a tenant's responses, that tenant gets `SlowDown` while its responses hold more of the pool than all responses leave free. Anonymous clients count as one tenant. Beside 12 consecutive unread listings, another tenant's listing then succeeded on real processes.
- **Open:** listings that are admitted together pass the check before any has a response. Four such pages of 6 MB held 40 MiB of a pool of 32 MiB, and the other tenant got `SlowDown`. A download may pause for an hour, so the gateway must keep those bytes. A share that counted requests in progress would slow a lone tenant at all times, and was not built.
- **Cost:** without a spool, a lone tenant is refused once its unsent responses hold half of the pool, which is 128 MiB by default. With the 32 MiB pool, 640 ordinary pages for 64 slow clients all succeeded.
- **Also open:** a response's size is unknown at its admission, so the last one can exceed the share. A model testing the fix blocked another tenant with one page at a `read_memory` of 32 MiB, and three consecutive ones at 64 MiB. The fix's first tests had hidden that by a larger pool.
- **Tests:** `TestUnreadListingsWithoutASpoolLeaveMemoryToOthers`, `TestShareRefusesNoOrdinaryListingOfALoneTenant`. `TestBurstOfUnreadListingsWithoutASpoolLeavesMemoryToOthers` and `TestUnreadListingsWithoutASpoolLeaveMemoryOfASmallPoolToOthers` are expected to fail.
