# A deleted log of registers counted as complete, so a rebuilt directory recorded no loss

Status: fixed

- **Found by** a model testing the fixes of uploads. A site's nodes returned without `registers`, and its directory was rebuilt. 10 of 20 keys took a second object.
- **Cause:** [an earlier fix](../upgrades/upgrade-after-rebuild-declares-registers-lost.md) took a used `data_dir` without a log for one in which the previous release had never voted.
- **Fix:** that inference is removed, since the two cases look the same.
- **Test:** `TestRebuildUnderVersion2IsALossOnlyWithoutTheNodesLogs`.
- **Cost:** if most nodes never held a register under `4475eda`, a rebuild before the upgrade counts as a loss, and keys are refused until 75 minutes after it.
