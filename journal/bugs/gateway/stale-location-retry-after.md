# A stale location's `Retry-After` failed reads.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** 4 of 50 reads failed when the hints led to a maintenance page.
- **Cause:** the header of any server applied to the whole site.
- **Fix:** a hint's `Retry-After` is ignored.
- **Test:** `TestFailedHintIsFollowedByTheNearestSite`.
- **Cost:** a read that an overloaded holder refuses makes one more request in that site.
