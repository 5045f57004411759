# An open tus request stores data after its key's revocation

Status: fixed

- **Found by:** a model testing the fixes of revocation. A creation with `Upload-Length: 0` and a chunked body stored an empty object, and a `PATCH` that was not the last stored its chunks.
- **Cause:** only the completion of a tus upload checked the key again after its body.
- **Fix:** the creation checks its credential again after the body, and each chunk is checked before it is stored.
- **Cost:** one lookup in memory per chunk.
- **Test:** `TestRevocationEndsOpenTusRequests`.
