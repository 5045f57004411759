# `erased` ignores the first attempt of an upload whose gateway crashed before cluster version 4.

Status: open

- **Found by:** a model following the testers' leads.
- **Symptom:** after the upgrade, the repeat was `erased` while a listed ID served the same content.
- **Cause:** volumes that were sealed under version 3 have no settled count, so no leader records their last needles.
- **Fix:** not built. The commit of a version could make those volumes unsettled, but nothing tells which of their needles were unacknowledged, and recording all of them would copy every header into the directory.
- **Test:** `TestLastNeedlesOfAVersion3WriterAreRecorded`, expected to fail.
- **Cost:** none.
