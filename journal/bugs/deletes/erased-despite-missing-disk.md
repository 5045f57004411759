# After a rollback, the directory named no obstacle to `erased` although a missing disk had a shard.

Status: fixed

- **Found by:** a model reading the code, and shown in a test of the directory.
- **Symptom:** a directory was rolled back to before a volume's creation, and a holder restarted without its disk. Once the volume was repaired, nothing kept its erasure `pending`.
- **Cause:** a missing disk counted only for the shards that the directory had recorded on it.
- **Fix:** it counts for every volume that is older than the last rebuild, restore or rollback, as a removed disk does.
- **Test:** `TestErasureWaitsForADiskThatIsMissingSinceARollback`.
- **Cost:** those volumes' objects stay `pending` while any disk of the site is missing.
