# Rollbacks of one site after the other were reported as a loss of names

Status: fixed

**Found by** a model testing the name table.

**How it showed.** Site b was rolled back and repaired itself. When site a later returned to a snapshot from before that repair, S3 answered 503 in both sites until `accept-name-loss`.

**Cause.** Site a presented a mark from site b's abandoned history. Site b took that for a new rollback, so neither group counted as current.

**Fix.** Site b's merge has brought it [covered marks](rebuilt-site-misses-returned-names.md) that include that one.

**Cost.** None beyond those marks.

**Test.** `TestSequentialRollbacksOfBothSitesLoseNothing`.
