# After a restore, `admin recover` published an object that had been taken down while its holders were down.

Status: fixed

- **Found by** a model testing the backup, restore and upgrade tools.
- **Symptom:** `admin recover` exited with 0, and the new ID served the bytes.
- **Cause:** Only the lost directories had the takedown's mark, and `--deleted` cannot express one.
- **Fix:** A gateway logs each takedown before it answers, and the restore replays that log with the marks. If the gateway is lost too, the runbook says to repeat the takedowns.
- **Test:** `TestRestoreKeepsATakedownThatNoStoreHasSaved`.
- **Cost:** One sync per takedown request, and a new directory in `data_dir`, which older builds ignore.
