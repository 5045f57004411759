# `status` says 0% full for disks that are 95% full

Status: fixed

- **Found by:** a model testing fleet management, on disks that held only open volumes. `HaystoreSiteFilling` was silent too.
- **Cause:** the directory records the sizes of closed shards, and took the open ones for other data on the file system.
- **Fix:** heartbeats carry `OpenBytes`, which counts for the capacity, the used share and the check of a drain. Rebalancing still compares the closed shards, because it cannot move the others.
- **Tests:** `TestUsedShareIncludesOpenVolumes`, `TestHeartbeatReportsTheBytesOfOpenWriteReplicas`.
