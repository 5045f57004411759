# Behind HAProxy, an object stayed although its client had disconnected before the 201.

Status: fixed

- **Found by:** a model testing uploads.
- **Symptom:** 8 of 8 such objects were live.
- **Cause:** HAProxy kept its connection to the gateway.
- **Fix:** `abortonclose` and `nolinger` pass the disconnect on as a reset. In the backend alone, `abortonclose` missed requests that HAProxy 2.6.12 had read in one piece, so it is in the defaults.
- **Test:** `TestHAProxyEndsOnlyDeadUploads`.
- **Cost:** an upload whose client only shuts down its sending side fails through HAProxy, and stores nothing.
