# `recover --since` succeeded without the deletes that an older copy of a gateway's `data_dir` lacked.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** a node restarted with an older copy of `data_dir`, or with `enable_gateway = false`. The command recovered none of five objects, and exited with 0.
- **Cause:** nothing outside `data_dir` recorded the log's end, and the command asked only nodes with a gateway.
- **First fix:** after each write, at most once a second, a gateway sends a checkpoint of its last entry to another, in the other site if possible. The command collects the checkpoints, and fails if a log lacks such an entry or its node does not answer. Each checkpoint names its predecessor, so only the ends of the chains are checked, and a rollback of the memory leaves a second end. The command also asks the running nodes without a gateway.
- **Rejected:** a tombstone without a log entry proves nothing, because the directory does not tell a client's delete from that of a duplicate, a part or a tus chunk. Comparing the last process in `data_dir` with the directory's would miss a snapshot of a running node. A checkpoint in the directory needs a new cluster version.
- **What remained:** the gap goes unnoticed if its checkpoints are lost too, or if the gateway died before it sent one.
- **Fix:** the command reads the [delete history](../../decisions/directory/delete-history.md). The checkpoints are deleted.
- **Test:** `TestRecoveryNeedsNeitherTheGatewayOfADeleteNorItsLog`, `TestSimulatedRecoveryIsRightOrFails`.
