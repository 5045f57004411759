# The refill of a restarted node ended without the only holder of a value

Status: fixed

- **Found by** a model testing the fixes of uploads. One holder missed some uploads, a second returned with an old `data_dir`, and the third paused for 4 s. After the third's approved stop, 18 of 30 used signed paths took other content, and all 30 tus uploads got 404.
- **Cause:** two transfers retired an epoch, even if one came from the old log. The third holder then sent nothing.
- **Fix:** an epoch with a member that has rejoined stays until every member has transferred, is lost, or has been absent for a minute. `safe-to-restart` waits up to 5 s for the node's transfer, and then refuses. An old log that [a directory detects](registers-lost-with-their-holders.md) counts as lost, so the register gives 503 until the third holder answers.
- **Second fix:** an undetected old log and the outdated holder were still a majority for "empty". [A restarted holder now proves no absence](../../decisions/gateway/register-restarts.md) until its refill.
- **Tests:** `TestRefillWaitsForTheLastHolder`, `TestRestartIsRefusedUntilTheNodeHasRefilledARestartedOne`, `TestOldLogAbstainsWhileTheLastHolderIsSilent`, `TestOldLogHidesNoValueBeforeTheRefill`, `TestUndetectedOldLogGivesNoSecondObjectWhileTheLastHolderIsDown`.
- **Cost:** `safe-to-restart` can take up to 7 s right after another node's restart. A restart beside a dead node refuses some keys.
