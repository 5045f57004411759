# After a directory rebuild, `recover --since` succeeded without the log of a gateway that was down.

Status: narrowed

- **Found by:** a model testing the operator's tools.
- **Symptom:** the command exited with 0, and recovered none of five objects.
- **Cause:** it asked only the nodes that had registered with the new directory.
- **Fix:** a site's status names the unregistered nodes that have a known disk or that a restore has skipped. The command recovers the other gateways' deletes, and then fails for each such node until it starts, or until `confirm-destroyed` (`remove-node` for a skipped store). A gateway without a store leaves no record in the other site, so it is still omitted. That needs a new synchronized record, which was not attempted.
- **Test:** `TestRecoverySinceFailsForAnUnregisteredNode`, and `TestStatusNamesANodeThatIsAbsentSinceARebuild`, which has the remaining case as an expected failure.
- **Cost:** an optional field in the status, for which a rebuilt directory scans its known disks. The command also fails for an absent store that had no gateway, or that was removed before the rebuild without `confirm-destroyed`.
