# After a restore, `erasure-status` said `erased` while the parts of the object were on disk.

Status: fixed

- **Found by:** a model testing backup and restore.
- **Symptom:** the manifest's volume was newer than the backup, and those of the parts were not.
- **Cause:** the search covered only the volumes of the manifest's writer, and an adopted volume names none.
- **Fix:** an adopted or unknown volume counts as written by any process, for duplicates too.
- **Test:** `TestErasureSearchesTheVolumesOfAnUnknownWriter`.
- **Cost:** the check of an object in such a volume may cover every volume of its site. In a large site it then stays `pending` or times out.
