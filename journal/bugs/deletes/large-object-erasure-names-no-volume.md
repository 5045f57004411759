# The runbook for erasing an account did not finish for an object above 16 MiB.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** the row stayed `pending`, and named no volume to compact.
- **Cause:** the check dropped the name of the volume in which it had found a deleted part.
- **Fix:** the row names up to 16 such volumes. The other causes of `pending` name their node or disk, and the next step.
- **Test:** `TestErasureCoversChunksDuplicatesAndParts`.
- **Cost:** none.
