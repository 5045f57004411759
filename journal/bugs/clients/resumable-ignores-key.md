# `put --resumable` was not repeatable with a key or an upload URL.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** a repeated key gave a second ID, and a repeated URL gave 409.
- **Cause:** tus has no idempotency key, and a used URL starts no tus upload.
- **Fix:** `put` refuses the key. `PutResumable` answers a used URL with a plain upload, which returns the first ID for the same content.
- **Test:** `TestResumablePutRefusesAnIdempotencyKey`, `TestResumableRepeatOfAnUploadURLReturnsTheFirstID`.
- **Cost:** none.
