# `recover --since` succeeds without the deletes that an older copy of a gateway's `data_dir` lacks.

Status: narrowed

- **Found by:** a model testing the operator's tools.
- **Symptom:** a node restarted with an older copy of `data_dir`, or with `enable_gateway = false`. The command recovered none of five objects, and exited with 0.
- **Cause:** only an empty `data_dir` counts as replaced, and the command asked only nodes with a gateway.
- **Fix:** it also asks the running nodes without a gateway, and fails if their log has entries of the time range. It ignores such a node that does not answer, because most never had a log.
- **Open:** the older copy. Two fixes were considered, and neither was built. A tombstone without a log entry proves nothing, because the directory does not tell a client's delete from that of a duplicate, a part or a tus chunk. Comparing the last process in `data_dir` with the directory's would miss a snapshot of a running node. A full fix needs a durable record of the log's end outside `data_dir`.
- **Test:** `TestRecoveryFailsForTheLogOfADisabledGateway`, `TestDisabledGatewayReportsOnlyEntriesInTheTimeRange`. `TestRecoveryFailsAfterARollbackOfADeleteLog` is expected to fail.
- **Cost:** up to three requests for each node without a gateway.
