# The refill of a restarted node ended without the only holder of a value

Status: narrowed

- **Found by** a model testing the fixes of uploads. One holder missed some uploads, a second returned with an old `data_dir`, and the third paused for 4 s. After the third's approved stop, 18 of 30 used signed paths took other content, and all 30 tus uploads got 404.
- **Cause:** two transfers retired an epoch, even if one came from the old log. The third holder then sent nothing.
- **Fix:** an epoch with a member that has rejoined stays until every member has transferred, is lost, or has been absent for a minute. `safe-to-restart` waits up to 5 s for the node's transfer, and then refuses.
- **What remains:** while the third holder does not answer, the other two are a majority for "empty". If that lasts over a minute, it may never send its values. A restart cannot be told from a rollback, so a read would have to refuse whenever one holder has restarted while another is down. That was not tried.
- **Tests:** `TestRefillWaitsForTheLastHolder`, `TestRefillEndsWithoutAnAbsentHolder`, `TestRestartIsRefusedUntilTheNodeHasRefilledARestartedOne`, and as an expected failure `TestOldLogHidesNoValueBeforeTheRefill`.
- **Cost:** `safe-to-restart` can take up to 5 s right after another node's restart.
