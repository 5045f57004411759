# `admin erase` of a large object destroyed the trash of version 1 volumes.

Status: fixed

- **Found by:** a model following the testers' leads.
- **Symptom:** erasing one clip purged 20 deleted photos that the same gateway process had stored under cluster version 1.
- **Cause:** an index file of version 1 lists no kinds, so the store reported each deleted needle as a part, and `erase` marked them all.
- **Fix:** `erase` marks [only linked needles](erase-purges-equal-trash.md). The search for parts reads each candidate's kind and part group.
- **Test:** `TestPartSearchOmitsThePartsOfOtherGroups`, `TestEraseWithoutTheRecordKeepsEqualTrash`.
- **Cost:** the search reads the header of each deleted part.
