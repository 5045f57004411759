# A tus PATCH at a starting gateway kept the object's erasure `pending` for 13 days

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** a gateway restarted while its directory was down, and refused a `PATCH`. The client completed the upload later. After its delete, `admin erase` waited for a chunk that had never been stored.
- **Cause:** `announceChunk` took an unknown cluster version for version 3, whose chunks do not name their upload.
- **Fix:** it waits for the first heartbeat, or answers 503 without a change of the register.
- **Cost:** such a `PATCH` waits until up to 5 s after the gateway's start.
- **Test:** `TestPatchBeforeTheFirstHeartbeatDelaysNoErasure`.
