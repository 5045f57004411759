# After a directory rebuild, `recover --since` succeeded without the log of a gateway that was down.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** the command exited with 0, and recovered none of five objects.
- **Cause:** it asked only the nodes that had registered with the new directory.
- **Fix:** a site's status names the unregistered nodes that have a known disk or that a restore has skipped. The command recovers the other gateways' deletes, and then fails for each such node until it starts, or until `confirm-destroyed` (`remove-node` for a skipped store). For a gateway without a store, the leader sends the other site a known disk that stands for its `data_dir`, no later than the next delete after its registration. A restore adds the same for the backup's gateways.
- **Test:** `TestRecoverySinceFailsForAnUnregisteredNode`, `TestStatusNamesANodeThatIsAbsentSinceARebuild`, `TestRestoreAwaitsADisklessGatewayUntilItRegisters`.
- **Cost:** an optional field in the status, for which a rebuilt directory scans its known disks. The command also fails for an absent store that had no gateway, and for a node that was removed before the rebuild without `confirm-destroyed`. `erasure-status` waits for such a gateway too.
