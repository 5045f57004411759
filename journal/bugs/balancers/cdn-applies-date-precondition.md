# The nginx cache answered `If-Unmodified-Since` with 412.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** a hit got 412, while a gateway ignores the header.
- **Cause:** nginx fails that condition for a response without `Last-Modified`.
- **Fix:** such a request skips the cache.
- **Test:** `TestCDNAnswersUnusualRequests`.
- **Cost:** it reaches a gateway.
