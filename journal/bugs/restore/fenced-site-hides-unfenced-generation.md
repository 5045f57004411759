# After a restore, a running fenced site made deletes skip the fence of another replaced generation

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** site b was substituted twice. Generation 0 was fenced and still ran, and generation 1 was only cut off. After a restore, deletes got 204, and generation 1 served the object 62 s later.
- **Cause:** the restored directory took from generation 0 only its own record and the current one. That one was already active, so the directory never [recorded the generations in between](restore-forgets-replaced-generations.md).
- **Fix:** it takes all of that site's records from a fenced generation.
- **Test:** `TestFencedGenerationHidesNoUnfencedOneFromARestoredDirectory`.
- **Cost:** none.
