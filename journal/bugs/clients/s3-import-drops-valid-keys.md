# The S3 import omitted valid keys.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** one key of 300 bytes stopped all others.
- **Cause:** the script staged every key as a file, ended at the first error, and let rclone normalize names.
- **Fix:** it filters invalid paths, stages each depth separately, keeps names as they are, continues after errors, and fails with a list of the keys that it omitted.
- **Test:** `TestS3ImportAccountsForEveryKey`. The finder's script still misses one of two Unicode spellings of a name, because its S3 server merges them into one key. The test's server keeps both, and with that option the script passes too.
- **Cost:** none.
