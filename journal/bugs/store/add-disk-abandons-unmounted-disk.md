# `add-disk` gave up an unmounted disk of the same node.

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** `erasure-status` said `erased` while that disk had the bytes.
- **Cause:** any new disk counted as the replacement of all missing disks of its node.
- **Fix:** it replaces none while the node lists a path that it cannot use.
- **Test:** `TestNewDiskReplacesNoneWhileAPathIsUnmounted`.
- **Cost:** a new field under cluster version 3.
