# An approved drain can wait until disks are added

Status: open

- **Found by:** a model in a drill of a full site.
- **Cause:** the check of a drain compares sums. A stripe's fragment can go only to a machine outside the stripe, and those may all be full. `status` says that the drain waits for space.
- **Rejected (argued, not built):** a fallback to two replicas on the stripe's own machines. It takes three times the space that the check has counted, and would also run while the one outside machine merely restarts.
  An exact check would have to place every shard of the node.
- **Also fixed:** repeating an accepted drain is no longer refused for a lack of space.
- **Test:** `TestAcceptedDrainCanBeRepeatedAndEndsIfOnlyTheStripesHoldersHaveSpace`, which is expected to fail.
