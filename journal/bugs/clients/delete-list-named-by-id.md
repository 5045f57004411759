# `delete ID.csv` deleted the object ID, and not the objects in that file.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** exit code 0, with the photo deleted and its listed thumbnails live.
- **Cause:** an ID may have an extension, and was tried before the file.
- **Fix:** every command that takes lists refuses an argument that is both, unless the file is a copy of the object or the command's standard output.
- **Test:** `TestListNamedLikeAnIDIsRefused`.
- **Cost:** none.
