# A signed path or key takes a second object after two holders return with old logs

Status: narrowed

- **Found by:** a model reviewing the journal. Two of a register's three holders started from old copies of their logs after both directories had restarted. Used paths and keys then took a second object.
- **Cause:** only the memory of the two leaders held the position of each log.
- **Fix:** from cluster version 5, each directory commits the positions. A copy is still undetected if neither has committed a later write: when both are lost or rolled back too, or within a report's interval. Each needle names its register, so the stores could refute an empty one, as they do after a substitution; that was not built.
- **Cost:** up to one commit a second for each node that writes registers, and 200 a second in the largest cluster. One record stays for each log.
- **Test:** `TestRegisterLogPositionSurvivesARestartOfTheDirectory`. `TestTwoOldLogsAreALossThoughNoDirectoryHasTheirPositions` is expected to fail.
