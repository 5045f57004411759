# HAProxy ended uploads that a stopping gateway would have finished.

Status: fixed

- **Found by:** a model testing the fixes of the clients.
- **Symptom:** after SIGTERM, all 3 uploads on the node got a broken pipe.
- **Cause:** a gateway drains for 5 s with its listener closed, and four refused checks ended its requests after 2 s.
- **Fix:** failed checks are 1.7 s apart, so four take over 5 s. More checks would exceed 10 s for a paused gateway, where each takes 1 s.
- **Test:** `TestHAProxyKeepsUploadsForTheShutdownTimeout`.
- **Cost:** a dark or paused gateway stays in the pool for writes 3.6 s longer, at most 9.6 s by calculation.
