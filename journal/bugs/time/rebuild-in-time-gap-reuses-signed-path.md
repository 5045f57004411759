# A site that was rebuilt during a time gap accepted used signed paths again

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** after an outage of 80 s, signed uploads and a rebuild before `confirm-time`, all ten used paths took a second object.
- **Cause:** that of [the backdated seals](list-since-omits-uploads-of-time-gap.md). The scan's last page has tombstones, so the loss of the registers was dated before the paths were signed.
- **Fix:** a rebuild is dated by the wall clock.
- **Test:** `TestImportDuringATimeGapBackdatesOnlyItsTombstones`.
- **Cost:** none beyond that fix's. A loss that version 4 has already recorded keeps its date.
