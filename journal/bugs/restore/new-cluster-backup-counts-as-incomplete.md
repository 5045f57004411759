# The backup of a new cluster counted as incomplete if a site had died in its first seconds

Status: fixed

- **Found by** a model testing the operator's tools, in about 2 of 5 runs on a busy machine.
- **Symptom:** a site was killed after the first uploads, before the name tables had merged. `directory backup` in the other exited with 1, although no name had ever existed.
- **Cause:** every unmerged table counted as [incomplete](incomplete-backup-passes-verify.md).
- **Fix:** a write needs both groups to be merged, so a group that has never merged has seen none. Its backup is complete if it has no row, no node has presented a version within 5 s, and the directory has only two keys. Each rebuild, restore, substitution and detected rollback adds a key.
- **Unchanged:** a backup from a stopped member's unmerged table is incomplete, because that member may only lag.
- **Test:** `TestBackupOfAnUnmergedTableIsCompleteOnlyInANewCluster`.
- **Cost:** a stored flag, whose absence means incomplete.
