# `admin list --since` omitted uploads that were made during a time gap

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** after an outage of both sites of over an hour, with uploads and deletes before `confirm-time`, the listing lacked 5 to 9 of 60 objects and exited with 0.
- **Cause:** an import that contained a tombstone took the elapsed time as its only time. That lags by the gap, so the seals in the same push were dated hours before their volumes' creation.
- **Fix:** the command has both times, and only its tombstones use the elapsed one. Dates that are already stored cannot be told from right ones, so the listing, the erasure checks and the index of lost registers take an upper bound: the date plus each later jump of the elapsed time up to the commit of version 5.
- **Rejected:** dating each tombstone explicitly, and the command by the wall clock. That needs no new field, but a fast clock would then fold tombstones and end their trash early. Rewriting all volumes at the commit is too much for one command.
- **Test:** `TestImportDuringATimeGapBackdatesOnlyItsTombstones`, `TestSealThatVersion4BackdatedIsStillListed`.
- **Cost:** one field in the command and one in the directory's state. A listing reads more of the volumes from before an earlier outage.
