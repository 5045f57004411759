# The remote copy of an expired key replaced the key's next use

Status: fixed

- **Found by:** a model testing the [remote copies of registers](../access/two-old-register-logs-reuse-path.md), which caused it.
- **Symptom:** a key expired and was used again. After an ordinary restart of one node, 20 of 20 repeats got 422, and the first content got its old ID.
- **Cause:** a table's time stops while its node is down, so a holder of the copy outlived the register. The register's ballots began again, and the old copy had the higher one.
- **Fix:** a copy replaces a value only in a register whose name is never used again: that of a signed path or a tus upload. A key takes its copy only if no holder has a value.
- **Rejected:** a time in the copy. A gateway's estimate of the time can be wrong, and the answer would then be wrong again.
- **Test:** `TestRemoteCopyOfAnEarlierUseReplacesNoValue`.
- **Cost:** two old logs that have an earlier change of a key hide its later change, as before the copies. An expired key can still give its old ID, as it can while one of its own holders was stopped.
