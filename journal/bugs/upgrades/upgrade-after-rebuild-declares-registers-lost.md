# A directory rebuild under cluster version 2 counted as the loss of the site's registers

Status: fixed

- **Found by** a model testing the operator's tools. Every node had kept its data. After the upgrade, 21 of 40 new keys got 503. With `max_cluster_version = 2`, so did 19 of 40 unused signed paths.
- **Cause:** only a node's layout showed that its log had outlasted the directory, and version 2 has none.
- **Fix:** under version 2, a new log records since when it is complete. A log of an earlier build counts as complete. A missing one [does not](../uploads/deleted-register-logs-count-as-complete.md). The [loss](../uploads/registers-lost-with-their-holders.md) is dated no later than most logs, or in epoch 0 than the gateway's own.
- **Test:** `TestRebuildUnderVersion2IsALossOnlyWithoutTheNodesLogs`. It also showed the opposite: after a true loss and then the upgrade, a key with its home in the other site took a second object. The rebuilt site's gateways refuse those keys too, until 75 minutes after the rebuild.
- **Cost:** a new kind of record in the log, and a field in the report.
