# `erased` was reported while a stopped node had the object, after a rebuild during a time gap

Status: fixed

- **Found by** a model trying the leads of other testers.
- **Symptom:** an upload and a directory rebuild in a gap of 30 minutes, with one holder stopped. `erase` exited with 0, and that node had the bytes.
- **Cause:** that of [the backdated seals](list-since-omits-uploads-of-time-gap.md). The volume seemed newer than the rebuild, so unregistered disks were ignored.
- **Fix:** a rebuild is dated by the wall clock, and the check corrects an earlier date.
- **Test:** `TestImportDuringATimeGapBackdatesOnlyItsTombstones`.
- **Cost:** none beyond that fix's.
