# The search for a duplicate's winner freed a signed path after two old logs

Status: fixed

- **Found by** a model reading the [remote copies of registers](two-old-register-logs-reuse-path.md).
- **Symptom:** 20 signed paths each had a started tus upload in all logs, and its object in only two, which were then rolled back. 45 s later, all 20 took a second object.
- **Cause:** the leader has a gateway read the register of each unacknowledged needle. That read took every register for a key's, so it ignored the copy beside a value, and wrote the old value again in the new epoch. Later proposers then had no reason to read the copy.
- **Fix:** a needle's origin has the register's lifetime, which exceeds that of a key exactly for paths and tus uploads. The search reads their copies after any restart.
- **Test:** `TestSearchForAWinnerKeepsTheObjectOfAPathAfterTwoOldLogs`.
- **Cost:** one read in the other site for each such search. A needle that an earlier build stored in the last second of its path's validity may still count as a key's.
