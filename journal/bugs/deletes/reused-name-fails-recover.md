# The checkpoints of a removed gateway failed `recover --since` once a new node took its name.

Status: fixed

- **Found by:** a model reviewing the fixes of the operator's tools.
- **Symptom:** the command exited with 1, and could skip every object.
- **Cause:** a checkpoint names only a site and a node, so the new log looked like a rollback.
- **Fix:** the directory tells a process that it has taken a removed node's name. It saves that time, and earlier checkpoints do not count. A new `data_dir` alone is no proof, because it may be a lost one.
- **Test:** `TestRecoveryIgnoresTheCheckpointsOfARemovedGatewayWhoseNameIsReused`.
- **Cost:** two message fields, and a file in `data_dir`. If the leader or the node stops between the registration and that write, the command still fails.
- **Later:** the [delete history](../../decisions/directory/delete-history.md) replaced this use of the logs, and the tests of it.
