# A used signed path took a second object after a time gap and a substitution

Status: fixed

- **Found by** a model trying the leads of other testers.
- **Symptom:** after an outage of three hours, 6 to 12 of 16 paths that were used before `confirm-time` took other content.
- **Cause:** that of [the backdated seals](list-since-omits-uploads-of-time-gap.md). The index of the lost site's registers skipped those volumes.
- **Fix:** seals are dated by the wall clock, and the index corrects the earlier dates.
- **Test:** `TestImportDuringATimeGapBackdatesOnlyItsTombstones`.
- **Cost:** none beyond that fix's.
