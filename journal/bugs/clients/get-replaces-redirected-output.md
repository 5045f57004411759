# `get -o /dev/stdout >> FILE` destroyed the earlier content of FILE.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** exit code 0, and only the last object in the file.
- **Cause:** `get` resolved the link to the file's name, and renamed over it.
- **Fix:** a path that leads to any of the process's descriptors is written through that descriptor.
- **Test:** `TestGetWritesThroughToAnOpenDescriptor`.
- **Cost:** none.
