# An upload waited for minutes on a lost connection.

Status: fixed

- **Found by:** a model testing the fixes of the clients.
- **Symptom:** `put --resumable` still waited 60 s after its connection was silently dropped.
- **Cause:** a health check on another connection extended the stall timeout.
- **Fix:** the timeout is not extended while retransmissions or TCP probes go unanswered. The upload resumed and ended after 11 s.
- **Test:** `TestUploadTimerDistinguishesPacketLossFromBackpressure`.
- **Cost:** none.
