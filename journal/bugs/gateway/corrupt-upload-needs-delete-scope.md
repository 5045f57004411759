# A corrupt upload stayed, and ended the whole `put`, if the token could not delete.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** after one flipped bit, 0 of 20 files were recorded.
- **Cause:** the client found corruption only after the commit, and took the 403 of its delete as final.
- **Fix:** uploads carry `Content-Digest`, and `digest_mismatch` is retried. Resumable uploads and streams of 8 MiB or more have no digest, because tus takes none and nginx drops trailers. They fail, and still need the scope `delete` to remove the object.
- **Test:** `TestGatewayRefusesACorruptUploadByItsDigest`.
- **Cost:** a file is read twice.
