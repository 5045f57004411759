# `admin erase` exited with 0 but skipped the parts while a holder was stopped.

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** the parts of a 17 MiB object stayed on all four holders until the normal purge.
- **Cause:** the search ended at the first silent holder, and `erase` dropped that obstacle.
- **Fix:** the manifest names the parts, and any holder serves it. A search asks all holders, and an incomplete one makes `erase` exit with 1 unless `--wait` repeats it.
- **Test:** `TestEraseFollowsOnlyThePartsOfItsObjectWhileAHolderIsStopped`, `TestEraseReportsAnIncompleteSearch`.
- **Cost:** none.
