# A restore revived S3 writes that a rebuild had abandoned, and destroyed acknowledged objects

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** completions got 503 during an outage of site b, and site a took a backup. Its directory was then rebuilt from site b's, and the clients aborted their uploads. A restore of that backup exited with 0, and about half of the keys lost their objects.
- **Cause:** a backup has the rows of the outbox like any other. A rebuild, a substitution or a rollback drops them without an entry in the name logs. The restored rows bound deleted parts, and their garbage rows deleted the acknowledged objects.
- **Fix:** a backup lists the rows that are unconfirmed at the end of its scan. The restore needs `--accept-incomplete` if no log has one of them, and its site has a later directory or has logged a later write. A backup of an earlier build lacks the list, and is refused if it did not reach the other site and its own site has a later directory.
- **Rejected:** a refusal after every rebuild would hit the daily backup, which has no such rows. Omitting the rows cannot restore the keys, because the backup lacks the rows that they replaced.
- **Not detected:** an earlier build's backup that did reach the other site. A rollback after which that site has logged no write is [a separate bug](restore-misses-undetected-rollback.md).
- **Test:** `TestRestoreRefusesOnlyTheUnconfirmedWritesThatTheirSiteHasLost`, `TestOnlyARebuildOfItsOwnSiteAbandonsTheWritesOfABackup`.
- **Cost:** two fields of a message, and one of the file with at most 10,000 rows. A finished restore replaces both directories, so a second restore of a backup with such rows needs the flag too.
