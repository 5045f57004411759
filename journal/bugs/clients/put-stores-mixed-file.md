# `put` stored a mixture of two versions of a file.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** an edit in place that restored the modification time gave exit code 0.
- **Cause:** only the size and that time were compared.
- **Fix:** the upload's digest refuses a mixture. If the ctime has changed, `put` also verifies the file against the ID.
- **Test:** `TestPutNoticesAnEditThatKeepsTheModificationTime`.
- **Cost:** none.
