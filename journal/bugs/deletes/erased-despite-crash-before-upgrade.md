# `erased` ignored the first attempt of an upload whose gateway crashed before cluster version 4.

Status: narrowed

- **Found by:** a model following the testers' leads.
- **Symptom:** after the upgrade, the repeat was `erased` while a listed ID served the same content.
- **Cause:** volumes that were sealed under version 3 have no settled count, so no leader recorded their last needles.
- **Wrong guess:** that a fix must copy every header into the directory. A crash can leave unanswered needles only at the end of the volumes that were open when the writer created its last one.
- **Fix:** the leader records the last needles of those volumes once, from 64 below the minimum length on and at most 1,024. Erasures are `pending` until then. The old records cannot tell a crash from a shutdown, so every ended writer counts.
- **Second fix:** parts name no declared size, so each record delays the erasure of every large object. The leader therefore waits for the search for abandoned parts, and records only the deleted ones. Every volume whose writer a rebuild has forgotten counts as final.
- **Open:** an upload that stayed unanswered while 64 later needles were committed. Only a record for every needle would cover it.
- **Test:** `TestLastNeedlesOfAVersion3WriterAreRecorded`, `TestOnlyTheFinalVolumesOfAVersion3WriterAreRecorded`. `TestAbandonedPartsOfAVersion3WriterAreRecorded` and `TestEveryVersion3VolumeOfAnUnknownWriterIsRecorded` cover the second fix. `TestNeedleFarBelowTheEndOfAVersion3VolumeIsRecorded` is expected to fail.
- **Cost:** each new leader reads the volume records once. Each recorded needle takes a link, and keeps the erasure of equal content `pending` until `confirm-in-use`.
