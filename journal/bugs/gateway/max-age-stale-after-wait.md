# After a slow read, `max-age` reached beyond a signed URL's expiry.

Status: fixed

- **Found by** a model testing the gateway.
- **Symptom:** by 4 to 5 s after a wait of 6 s.
- **Cause:** `Cache-Control` was computed before the read.
- **Fix:** a read that ends in another second is authorized again, which also covers an object's expiry.
- **Test:** `TestMaxAgeIsComputedAfterTheRead`.
- **Cost:** a URL or object that expires during the wait gives 403 or 404.
