# A gateway with a wrong clock accepted expired URLs and refused valid ones for good.

Status: fixed

- **Found by** a model checking recorded requests.
- **Symptom:** 200 and 201 after a step back, 403 after a step ahead.
- **Cause:** signed URLs used the wall clock without the check that expiring objects have.
- **Fix:** signing and verifying give 503 `clock_unconfirmed` while the sites' times contradict the gateway's. [A restarted gateway](restarted-gateway-trusts-its-clock.md) needed a further fix.
- **Test:** `TestSignedURLsAreRetryableWhileTheClockIsContradicted`.
- **Cost:** signed URLs are unavailable at such a gateway.
