# The README's test command failed where `/dev/shm` is large

Status: fixed

- **Found by:** a model that ran the command on a fresh clone.
- **Symptom:** `TestDiskChecksFindEachKindOfDamage` failed with "invalid cross-device link".
- **Cause:** it renamed files from the cluster's tmpfs to the temporary directory. CI set `TMPDIR`, which puts both on one file system.
- **Fix:** the files move within the cluster's directory, and CI no longer sets `TMPDIR` for the tests on clusters.
- **Cost:** none.
- **Test:** that test, without `TMPDIR`.
