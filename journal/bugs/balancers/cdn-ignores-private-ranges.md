# Through the cache, a cluster with `require_signed_urls` ignored ranges and conditions

Status: fixed

- **Found by** a model checking a record of requests.
- **Symptom:** each got 200 with the whole object, so a player could not seek. `4475eda` answered rightly.
- **Cause:** nginx's cache removes those fields from a request, and applies them only to a response that it may store. `Cache-Control: private`, which keeps these responses out of it, ended that.
- **Fix:** a request with a signature, or with a token and one of those fields, goes to a location without the cache.
- **Test:** `TestCDNPassesRangesAndConditionsOfPrivateReads`.
- **Cost:** a range or conditional read with a token misses the cache in a public cluster too.
