# A quota refuses writes that do not raise the usage

Status: fixed

- **Found by:** a model following up a review. At its quota, a tenant could neither store an empty S3 object nor replace a key by a smaller object.
- **Cause:** the check took every upload for at least one byte, and ignored the replaced object.
- **Fix:** an empty upload always fits. Before PutObject or CopyObject is refused, it looks up the key and checks only the growth. The parts of a multipart upload still need room, since they count beside the old object.
- **Test:** `TestTenants/usage`.
