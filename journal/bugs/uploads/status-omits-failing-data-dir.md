# `status` did not show a node whose `data_dir` hung.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** `safe-to-restart` refused because of that node, while `status` showed nothing wrong.
- **Cause:** a node reported its failing register log only for the restart checks.
- **Fix:** its heartbeat has a warning while a write of that log has failed or takes over 4 s. An unused `data_dir` is not probed, so the warning follows the first such write.
- **Test:** `TestStatusWarnsOfANodeThatCannotWriteItsRegisters`.
- **Cost:** none.
