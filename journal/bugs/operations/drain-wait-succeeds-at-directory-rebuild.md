# `drain --wait` reports "holds no copies" when the directory is rebuilt

Status: fixed

- **Found by:** a model testing the operator's tools. The command exited with 0 while the node held all 30 objects.
- **Cause:** a new directory has no shards of a node until its inventory arrives, and no nodes of a rack until they register. The command tested the count before it tested that the drain still ran.
- **Fix:** it succeeds only if a node is selected, each is draining, and each disk that is not down has reported its inventory.
- **Test:** `TestDrainSucceedsOnlyOnceDrainingNodesHaveReportedNoShard`.
