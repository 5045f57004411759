# A test of the name table stopped one site before the other's directory had imported

Status: fixed

- **Found by:** a full CI run, under the race detector.
- **Symptom:** `TestCurrentDisksEndALossThatOnlyTheLatestWriteHasRevealed` failed in 8 of 118 runs, because its listing was refused.
- **Cause:** the tests waited only for the tables. Since [a takedown hides an empty object](../names/takedown-in-cut-serves-empty-object.md), listing one needs the directory, which rightly refuses until it has imported.
- **Fix:** `AwaitService` also waits for both imports. No assertion changed, and none of 119 runs failed.
- **Cost:** none.
