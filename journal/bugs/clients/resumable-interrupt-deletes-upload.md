# SIGTERM made `put --resumable` delete a complete upload.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** the object answered 404 and had no row.
- **Cause:** the client read the file again after the upload, and took the interrupted read for corruption.
- **Fix:** it computes the checksum first.
- **Test:** `TestCompleteResumableUploadNeedsNoFurtherRead`.
- **Cost:** none.
