# A signed path or key takes a second object after two holders return with old logs

Status: narrowed

- **Found by:** a model reviewing the journal. Two of a register's three holders started from old copies of their logs after both directories had restarted. Used paths and keys then took a second object.
- **Cause:** only the memory of the two leaders held the position of each log.
- **Fix:** from cluster version 5, each directory commits the positions. A copy is still undetected if neither has committed a later write: when both are lost or rolled back too, or within a report's interval.
- **Why it remains:** the holders and directories then have the same bytes as after a power loss at the time of the copies. Only the needles differ, each of which names its register.
- **Rejected, and not built:**
  - Taking a log for lost when no directory has its position. After each restore of both directories with a restart of the nodes, every key would get 503 for a register's lifetime.
  - Committing the position before each acknowledgement. Keyed uploads would need a directory, and a loss of both would still go unnoticed.
- **Left to try:** the stores could refute an empty register, as they do after a substitution. That scan would have to follow each restart of two holders, and cover a register's whole lifetime instead of 90 minutes.
- **Cost:** up to one commit a second for each node that writes registers, and 200 a second in the largest cluster. One record stays for each log.
- **Test:** `TestRegisterLogPositionSurvivesARestartOfTheDirectory`. `TestTwoOldLogsAreALossThoughNoDirectoryHasTheirPositions` is expected to fail.
