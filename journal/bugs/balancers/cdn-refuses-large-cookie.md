# The nginx cache refused a large cookie, and missed two kinds of 304

Status: fixed

- **Found by:** a model testing the clients. A cookie of 12 KB got 400. `If-Modified-Since` got 200 instead of 304 if it was later than `Last-Modified`, or came with a private tenant's token.
- **Cause:** by default, nginx limits a header line to 8 KiB and compares dates for equality. It removes conditions from a request that may fill the cache.
- **Fix:** the balancer's header buffers, and `if_modified_since before`. A request with a token and that condition bypasses the cache.
- **Cost:** such requests reach a gateway.
- **Test:** `TestCDNAnswersUnusualRequests`, `TestCDNPassesRangesAndConditionsOfPrivateReads`.
