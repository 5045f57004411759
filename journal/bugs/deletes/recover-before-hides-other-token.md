# `recover --before --deleted-by` stored an object again that another token had deleted after the time range.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** the object got a new ID, with exit code 0 and no message.
- **Cause:** the search for other tokens' deletes ended at `--before`.
- **Fix:** it ends at the present. The named token's own later repeats do not exclude an object.
- **Test:** `TestRecoveryByTokenSkipsAnObjectThatAnotherTokenDeletedAfterTheRange`.
- **Cost:** with `--deleted-by`, one more search of each log, and a gap after `--before` fails the command too.
