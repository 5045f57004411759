# `erasure-status` said `erased` while another tus upload to the same signed path had the bytes.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** a client sent 90% of a file, started again on the same path, and finished. After a takedown and compaction the command exited with 0, although four nodes had the first upload's chunk.
- **Cause:** a completion linked only its own upload's chunks to the object.
- **Fix:** an upload that gets a slot's object while the slot counts another tus upload commits the [link to chunks with unknown IDs](../uploads/tus-unrecorded-chunk-stays.md). So does the creation of a tus upload on a used path.
- **Rejected:** deleting those chunks. The slot has only a hash of each upload's ID, which does not locate its register. They stay until they expire, within a day, and only `admin list` gives their IDs.
- **Test:** `TestObjectIsLinkedToTheChunksOfAnEarlierUploadToItsPath`, `TestObjectIsLinkedToTheChunksOfALaterUploadToItsPath`.
- **Cost:** one commit in the directories. The object's erasure is `pending` for 13 days after the upload, even if the other one stored no chunk.
