# Repeating a failed `Put` of a file stored an empty object.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** after `ErrUnavailable`, the same call succeeded with 0 bytes.
- **Cause:** the client sought to the end to learn the size, and stayed there.
- **Fix:** it seeks back at once, and to the end only after a success.
- **Test:** `TestOnlyASuccessfulPutConsumesAFile`.
- **Cost:** none.
