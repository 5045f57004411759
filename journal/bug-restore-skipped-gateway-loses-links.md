# A gateway that a restore skipped never returned its copy links.

Status: narrowed

- **Found by:** a model testing the operator's tools.
- **Symptom:** the gateway returned with its `data_dir`. `erasure-status` said `erased` while four files had a tus chunk or a recovered object's original, and a takedown did not bar that original's recovery.
- **Cause:** only the restore read the logs of links, from the gateways that answered it.
- **Fix:** a heartbeat tells a skipped node of the restore, and its gateway commits the links that it logged until then.
- **Still open:** a takedown before that commit does not mark the original. From reading: `erasure-status` does not wait for the commit, and the directory has no record of a skipped gateway without disks, so that one commits nothing. A full fix needs a stored record of the gateways whose links are missing; it was not tried.
- **Test:** `TestSkippedGatewayReplaysItsCopyLinks`. `TestTakedownBarsAnOriginalThatOnlyASkippedGatewayKnows` is expected to fail.
- **Cost:** a field in the heartbeat's response. A node that was once skipped repeats the commits after each restart and rebuild.
