# A download that paused for eight minutes near its end was truncated.

Status: fixed

- **Found by** a model testing the gateway.
- **Symptom:** the last 75 KB never arrived.
- **Cause:** once the kernel had the rest of the response, `idle_timeout` closed the socket, and Linux gives up a closed socket whose peer has no window.
- **Fix:** closing waits, under the download's allowance, until the kernel has sent everything. Such a connection is not evicted as idle.
- **Test:** `TestSocketWithUnsentBytesStaysOpenUnderThePace`.
- **Cost:** the paused download keeps its connection slot.
