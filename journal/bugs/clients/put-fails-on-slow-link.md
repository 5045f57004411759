# A large `put` failed if the link between the sites was slow.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** all eight attempts for 50 MB stalled at 16 Mbit/s.
- **Cause:** a gateway is silent while up to 48 MiB cross the link, which took longer than `StallTimeout`.
- **Fix:** while the gateway answers `/healthz`, the client waits one `StallTimeout` for each of those MiB.
- **Test:** `TestLargeUploadWaitsOnlyForALiveGateway`.
- **Cost:** a large upload leaves a paused gateway 2 s later.
