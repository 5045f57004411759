# HAProxy ended a large upload on a slow link.

Status: fixed

- **Found by:** a model testing uploads.
- **Symptom:** the connection closed after 11 s, while the gateway was making progress.
- **Cause:** Linux applies `tcp-ut` to a live peer's closed window too.
- **Fix:** unanswered health checks end a gateway's uploads instead. A check that gets 503 only stops new requests.
- **Test:** `TestHAProxyEndsOnlyDeadUploads`.
- **Cost:** a silent gateway leaves the pool for writes after four checks instead of two.
