# A purged object gave `ErrUnavailable` through the nginx cache.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** `get` reported an unavailable cluster for a deleted object.
- **Cause:** the cache answered with nginx's HTML page, which the client does not accept as a gateway's 404.
- **Fix:** it forwards the gateway's answer.
- **Test:** `TestCDNServesNoDeletedOrExpiredObject`.
- **Cost:** none.
