# A restore lacked the key of objects that were uploaded just after a rebuild or restore

Status: fixed

- **Found by** a model testing the operator's tools, which suspected an empty volume.
- **Symptom:** a restore, five uploads, a kill of all processes, and the same restore again: it was refused for a missing key. `--skip-keyless-volumes` would have given up the acknowledged objects.
- **Cause:** a gateway saved keys only with a page of routes, which a new directory withholds for 5 to 60 s. The writer signed IDs with the key of its allocation meanwhile.
- **Fix:** the writer saves that key to the routes' file before it uses the volume.
- **Test:** `TestKeyOfAnAllocationIsSavedWithoutTheFeed`.
- **Cost:** the first allocation under each key waits for a sync, for at most 0.5 s. If the disk fails, the upload goes on, as before.
