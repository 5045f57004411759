# A signed path or key takes a second object after holders return with old logs

Status: narrowed

- **Found by:** a model reviewing the journal. Two of a register's three holders started from old copies of their logs after both directories had restarted. Used paths and keys then took a second object.
- **Cause:** the third holder had missed the values, and only the memory of the two leaders held the position of each log.
- **First fix:** from cluster version 5, each directory commits the positions. With both directories down during the uploads, 20 of 20 keys and paths still took a second object.
- **Second fix:** a change that a holder misses gets a [remote copy](../../../docs/design/registers.md#old-logs) in the other site, which proposers read after a restart. It needs no directory. The same 20 then gave their first ID or 409.
- **What remains:** no directory has the positions, and either every holder that accepted the value is old, lost or gone, or the other site's holders of the copy did not answer. In the first case all logs and directories have the same bytes as after a power loss at the time of the copies.
  An idempotency key's copy [replaces no value](../uploads/expired-remote-copy-overrules-reused-key.md), so two old logs that have an earlier change of that key still hide a later one.
- **Why it does not answer 503:** a directory commits the positions after the change, so the logs of every power loss of a site may be ahead of them, and old logs look like those. Refusing then would stop keyed uploads for 75 minutes after each, and signed paths for their lifetime.
  Refusing only while the other site's holders are silent has the same effect in a smaller case: after one ordinary restart, a node's registers would refuse for that long whenever the other site's are unavailable, as in a cut or after its rebuild.
- **Rejected, and not built:**
  - A scan of the needles, each of which names its register. A needle precedes its proposal, so a power loss between the two leaves the same needle beside an empty register. Refusing it would refuse the retries of the uploads that an ordinary power loss interrupts. Adopting it could return an ID that its gateway is discarding.
  - A remote copy of every change. It doubles the registers' memory, adds two round trips between the sites to each keyed upload, and is lost when both sites are rolled back.
  - Taking a log for lost when no directory has its position. After each restore of both directories with a restart of the nodes, every key would get 503 for a register's lifetime.
  - Committing the position before each acknowledgement. Keyed uploads would need a directory, and a loss of both would still go unnoticed.
- **Cost:** each change waits up to 100 ms for the third holder, and without it for two round trips between the sites. For a register's lifetime after a restart, its first use reads the other site, while the body arrives. The directories take up to 200 more commits a second, and keep one record for each log.
- **Test:** `TestRegisterLogPositionSurvivesARestartOfTheDirectory`, `TestTwoOldLogsHideNoValueThoughNoDirectoryHasTheirPositions`, `TestCounterRepeatsNoValueAfterRollbacksOfTwoLogs` and `TestKeyThatAHolderHasMissedSurvivesTwoOldLogs`. `TestThreeOldLogsHideNoValueThoughNoDirectoryHasTheirPositions`, `TestTwoOldLogsHideNoValueThoughTheRemoteSiteIsSilent` and `TestTwoOldLogsWithAKeysEarlierStateHideNoChange` are expected to fail.
