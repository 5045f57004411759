# `erasure-status` and `list` ignored a volume that the directory could not adopt.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** after both directories were bootstrapped empty, the command said `erased` with all four replicas on disk, and `list` exited with 0 without the old objects.
- **Cause:** the leader forgot a shard once it had proposed its report, although the state ignores a volume without its key or superblocks. A new leader knew of no such shard before its first audit.
- **Fix:** the shard stays queued until its volume has a record, another process has its disk, or an audit finds it absent. It keeps the erasure `pending` and, unless it is empty, fails the listing of its site. A listing, and the erasure status of an unknown volume, wait for the term's first audit. A store that misses that audit counts from the next one.
- **Test:** `TestUnadoptableShardBlocksErasureAndListing`.
- **Cost:** at most one more audit in each term. After `--skip-keyless-volumes`, `list` and `export` fail, as the audit does, until the files are moved away.
