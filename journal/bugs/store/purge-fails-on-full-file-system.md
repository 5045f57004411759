# A purge in place fails on a file system without a free block.

Status: open

- **Found by:** a model testing the storage core.
- **Symptom:** other data took the last block of every disk. The bytes outlasted `erase_deadline`, and `erasure-status` correctly said `pending`.
- **Cause:** the intent goes into a new index file, which takes up to 16 MiB.
- **Fix:** not built. Each disk could preallocate the space of one intent.
- **Test:** `TestPurgeNeedsNoFreeSpace`, expected to fail.
- **Cost:** none.
