# An approved drain could wait until disks were added

Status: fixed

- **Found by:** a model in a drill of a full site.
- **Cause:** the check of a drain compared sums. A shard can go only to a machine that lacks its volume, and those may all be full.
- **Fix:** a stripe whose fragment lacks nothing but space becomes two replicas on its own machines, below the limit of 95% even with `--force`. A target that merely restarts causes no such rewrite.
  The check places each volume of the drained hard disks in the same way, and refuses if one does not fit. It skips that scan if the shards fit without the five machines that have most space.
  Repeating an accepted drain is no longer refused for a lack of space.
- **Cost:** such a stripe takes a third more space until it can be converted again. The check is greedy, so it can refuse a drain that only just fits.
  It reserves nothing: if uploads, repairs or the drain's own order of jobs take the space, the drain waits, and `status` says so.
- **Tests:** `TestAcceptedDrainCanBeRepeatedAndEndsIfOnlyTheStripesHoldersHaveSpace`, `TestDrainIsRefusedIfOnlyTheOtherHoldersHaveSpaceForAShard`, `TestDrainKeepsAStripeWhileItsOnlyTargetRestarts`.
- **Changed test:** `TestDrainReportsThatItWaitsForSpace` relied on the wrong approval. It now fills the target after the approval, and asserts the same.
