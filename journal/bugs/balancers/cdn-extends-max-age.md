# The nginx cache kept an object fresh beyond its expiry.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** a hit 1.5 s before the expiry had `max-age=10`.
- **Cause:** nginx replays `max-age` without `Age`, and counts `s-maxage` from the arrival of the response.
- **Fix:** with `purged_cache_max_age`, the gateway sends an absolute `X-Accel-Expires` for expiring objects, and the cache passes those on with `max-age=0`.
- **Test:** `TestCDNServesNoDeletedOrExpiredObject`.
- **Cost:** browsers revalidate expiring objects at the cache.
