# A torn append in a shared block was forgotten, and never erased.

Status: fixed

- **Found by:** a model following the testers' leads.
- **Symptom:** after a scrub or a hedged upload, and a restart, the torn bytes outlasted `erased`.
- **Cause:** the scrub and `ForgetAttempts` wrote a final index file, and only a checkpoint makes a mount scan the padding.
- **Fix:** every index file of a replica with a torn tail is a checkpoint, and the scrub leaves it alone.
- **Test:** `TestTornAppendIsReportedUntilItIsPurged`.
- **Cost:** `copy-disk` skips such a replica until its tail is purged.
