# The S3 import omitted valid keys.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** one key of 300 bytes stopped all others, and one of two Unicode spellings of a name was dropped with exit code 0.
- **Cause:** the script staged every key as a file, ended at the first error, and let rclone normalize names.
- **Fix:** it filters invalid paths, stages each depth separately, keeps names as they are, continues after errors, and fails with a list of the keys that it omitted.
- **Test:** `TestS3ImportAccountsForEveryKey`.
- **Cost:** none.
