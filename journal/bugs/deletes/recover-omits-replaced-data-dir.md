# `recover --since` succeeded without the deletes of a gateway whose `data_dir` was replaced.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** a node returned under its name with an empty `data_dir`. The command recovered none of five objects, and exited with 0.
- **Cause:** an absent log counted as an empty one.
- **Fix:** a heartbeat's response says until when an earlier gateway of that name may have run: until its replacement, or until the directory's rebuild. A new log records a gap up to that time, and counts as incomplete before it has the answer.
- **Test:** `TestRecoveryFailsAfterAGatewayHasLostItsLog`, `TestNewLogIsIncompleteUnlessItHasNoPredecessor`.
- **Cost:** a field in the response, and the file `gateway/created`. For a range from before a rebuild, the command also fails for a gateway that joined afterwards.
- **Later:** the [delete history](../../decisions/directory/delete-history.md) replaced this use of the logs, and the tests of it.
