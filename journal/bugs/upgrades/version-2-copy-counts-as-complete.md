# Register logs from before the upgrade counted as complete, so a rebuilt directory recorded no loss

Status: fixed

- **Found by** the model that wrote [an earlier fix](upgrade-after-rebuild-declares-registers-lost.md), by reading it. On real processes, a site returned from copies taken under `4475eda`, and its directory was rebuilt. 10 of 20 keys took a second object; with the fix, none did.
- **Cause:** that fix took any log of version 2 for one that had outlasted the directory, even if the cluster had run at version 3 since.
- **Fix:** a node reports its log as complete only if its process has seen the rebuilt directory run at version 2.
- **Test:** `TestVersion2LogIsCompleteOnlyAfterARebuildUnderVersion2`.
- **Cost:** a rebuild under version 2 counts as a loss if most nodes restart between the commit of version 3 and the first layout. Such copies beside a directory of the same age remain [undetected](../uploads/registers-lost-with-their-holders.md).
