# A restore undid the acknowledged deletes that no store had saved.

Status: fixed

- **Found by** a model reproducing the documented exceptions on real processes.
- **Symptom:** An object that was deleted just before both directories were lost, or while its holders were down, was served after a restore with an empty `--deleted`.
- **Cause:** The restore read only the backup and the stores.
- **Fix:** It also reads every gateway's delete log from an hour before the backup on, and applies the entries with status 204. A delete is then lost only together with both directories, every holder's record and its gateway's log entry.
- **Test:** `TestRestoreKeepsWhatOnlyTheGatewaysKnow`.
- **Cost:** None for deletes. The restore holds those needles' numbers in memory.
