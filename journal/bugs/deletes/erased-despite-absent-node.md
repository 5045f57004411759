# `erasure-status` ignored removed disks, and nodes that had been down since a rebuild.

Status: fixed

- **Found by:** a model reproducing the known issues.
- **Symptom:** it said `erased` while such a disk had the bytes.
- **Cause:** the directory forgot the shards of a removed disk. A rebuilt one did not know which disks to expect, and only waited for a while.
- **Fix:** the directory remembers the volumes of each abandoned disk, and both sites record every disk. The answer is `pending` until the disk returns, or `admin confirm-destroyed` names its node.
- **Test:** `TestErasureWaitsForTheDiskOfARemovedNode`, `TestErasureWaitsForANodeThatIsAbsentSinceARebuild`.
- **Cost:** one more step after the removal of a disk or node. Under cluster version 3, a record for each disk, and a key for each shard of an abandoned one.
