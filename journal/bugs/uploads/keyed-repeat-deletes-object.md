# A repeated `put` with a key deleted the first run's object.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** the file's modification time changed during a repeat with `--idempotency-key`, and the first ID then answered 404.
- **Cause:** `put`, `Put` and `PutResumable` deleted the returned ID after a failed check, although a key or an upload URL can return an earlier call's.
- **Fix:** the client sends a digest, and `put` withholds the last bytes of a changed file, so the gateway stores nothing. An ID that came through a caller's key or an upload URL is never deleted; the error names it.
- **Test:** `TestRepeatedPutKeepsTheFirstObject`, `TestFailedCheckKeepsAnEarlierCallsObject`.
- **Cost:** a file is read twice.
