# The nginx cache answered a strong read of a deleted object with 200.

Status: fixed

- **Found by:** a model checking a record of requests.
- **Symptom:** after a delete and before its purge, `Haystore-Consistency: strong` got the cached object.
- **Cause:** the configuration ignored that header.
- **Fix:** a request with it skips the cache.
- **Test:** `TestCDNPassesStrongReadsToTheGateway`.
- **Cost:** none.
