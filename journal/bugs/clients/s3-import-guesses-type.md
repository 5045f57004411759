# The S3 import guessed a type when a `HEAD` failed.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** a clip was stored as `application/octet-stream`, with exit code 0.
- **Cause:** rclone's `MimeType` falls back to the extension.
- **Fix:** the type comes from the key's metadata, and a key whose metadata cannot be read is reported as skipped.
- **Test:** `TestS3ImportKeepsPrefixesApartAndGuessesNoType`.
- **Cost:** none.
