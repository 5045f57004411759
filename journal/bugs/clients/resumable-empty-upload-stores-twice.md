# `PutResumable` stored an empty file twice after a lost response

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** `put --resumable` exited with 0. After the delete of its ID, a second object still served the stored headers.
- **Cause:** the creation of an empty tus upload also completes it, and the client repeated the creation.
- **Fix:** `PutResumable` sends an empty file by `Put`, which has a key. A signed path already takes only one object.
- **Not covered:** other tus clients with a token. The protocol gives a creation no identity, so its repeat looks like another upload.
- **Cost:** none.
- **Test:** `TestPutResumableRepeatsAnEmptyFileUnderOneKey`.
