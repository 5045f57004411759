# Disks that return after an unnoticed loss revive a name that was deleted since

Status: open

- **Found by:** a model's [second reading](../../reviews/version-6-range-recovery.md#second-reading-of-the-version-gaps) of the version gaps.
- **Steps:** both sites lose a write of a key [without notice](unseen-name-writes-revert.md). A client then deletes the key, its tombstone is trimmed, and one site's current disks return. The key is back, with the lost write.
- **Cause:** the lost write's version lies in a gap, so the merge keeps it. Nothing is left that tells its key from one that nobody has deleted.
- **Why it stays:** without the gaps, the merge deletes every lost write. A fix has to keep the tombstones from after a gap, and every restart of a group opens one.
- **Default:** trimming is off until this is fixed.
- **Workaround:** repeat the deletes from between the loss and the merge.
- **Test:** `TestCurrentDisksReviveNoNameThatWasDeletedAfterAnUnnoticedLoss` is expected to fail.
