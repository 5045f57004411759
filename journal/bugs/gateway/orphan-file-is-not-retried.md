# A failed write of the orphan file was not retried

Status: fixed

- **Found by:** a model reviewing the code.
- **Symptom:** after a full or failing `data_dir` and a crash, the needles of failed uploads stayed.
- **Cause:** the file's writer waited for the next change of the queue after its backoff.
- **Fix:** it retries after the backoff.
- **Test:** `TestFailedWriteOfTheOrphanFileIsRetried`.
