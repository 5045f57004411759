# Keyed uploads filled the register tables, and started tus uploads could not finish

Status: narrowed

- **Found by** a model testing the register fixes. After 57,000 keyed uploads on 2 x 3 nodes of 256 MiB, each last `PATCH` got 503 with a misleading message, and no alert covered it.
- **Cause:** a full table refuses new registers, and the slot of an unsigned tus upload was created only at its completion.
- **Fix:** the upload's creation writes the slot. The 503 names `memory_limit`, and `HaystoreRegistersFull` fires. A full table still refuses new keys, paths and tus uploads, because eviction gave wrong answers. [The manual](../docs/uploads.md#where-the-state-is) has the capacity.
- **Tests:** `TestStartedTusUploadCompletesWhenTheRegisterTablesAreFull`, a case in `deploy/alerts_test.yaml`, and as an expected failure `TestKeysLeaveRoomForNewSignedPaths`.
- **Cost:** two more rounds within the site for the creation of an unsigned tus upload.
