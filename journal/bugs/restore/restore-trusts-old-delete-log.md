# A restore undid a delete whose gateway had an old or unwritable log

Status: fixed

- **Found by** a model reading the journal, and shown by one testing the operator's tools.
- **Symptom:** an object was deleted while its holders were down. The gateway's `data_dir` was rolled back, and both directories were lost. After the restore every node served the object, without a warning.
- **Cause:** that log had the only record outside the directories. A failed write of it was ignored too.
- **Fix:** a second gateway, on another machine, appends the line to its own log. The delete waits for both syncs for up to 1 s, and gets 503 if neither succeeds within 5 s. Takedowns are replicated too, and never fail for it.
- **Rejected:** waiting for a holder's tombstone, since the holders may be down. Detecting the rollback, which needs a record at another gateway as well, and then only warns.
- **Limit:** a delete is lost together with both directories, every holder's tombstone and both lines. It has only one line if no other gateway of either site could write.
- **Test:** `TestDeleteIsLoggedByTwoGatewaysAndFailsWithoutAny`, `TestSilentGatewaysDelayADeleteByAtMostTheSyncTimeout`, `TestRestoreKeepsTheLastRevocationAndADeleteWhoseLogIsLost`.
- **Cost:** one call for each delete request, beside the local sync, and logs of twice the size. A silent peer adds 200 ms until the directory marks it unhealthy. The latency was not measured.
