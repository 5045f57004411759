# `put` with default options failed on a slow uplink.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** 19 of 600 images arrived at 10 Mbit/s.
- **Cause:** up to 1,024 uploads congested the uplink until connections timed out, and the time in which a socket's buffer drained counted as a stall.
- **Fix:** `put` keeps about as many bytes in flight as it delivered in the last second. The stall timer waits while TCP delivers data. All 600 images arrive at the link's rate.
- **Test:** `TestPutKeepsFewUploadsInFlightOnASlowUplink`, `TestDrainingSocketBufferIsNoStall`.
- **Cost:** `put` takes a few round trips to reach its full parallelism.
