# A gateway that lost its first heartbeat's response logged a wrong gap, or none

Status: fixed

- **Found by** a model reading the [fix for later gateways](restore-refuses-after-later-gateway.md).
- **Symptom:** a node was added to a rebuilt site while the directory's followers were paused. The restore of an earlier backup then refused the names for a gap in that node's log. In process, the opposite showed too: after a change of the leader, a gateway with a replaced `data_dir` was told of no predecessor, so a restore would have taken its log for complete.
- **Cause:** only the heartbeat that registers a process showed whether its name was new, and only that leader's memory kept a replacement.
- **Fix:** later heartbeats use the process that the node's record names as replaced. Without one, the name is new to the directory. With one, a leader's first heartbeat from the node counts as the replacement.
- **Test:** `TestGapOfARebuildEndsBeforeTheNextBackupUnlessTheGatewayWasReplaced` and `TestNextLeaderTellsAGatewayOfItsPredecessor`.
- **Cost:** a gateway that reuses a removed name, and gets its first response from the next leader, logs a gap until its own start. A restore of a backup from between the removal and that start then needs `--accept-incomplete`.
