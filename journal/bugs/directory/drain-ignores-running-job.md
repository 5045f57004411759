# `drain --wait` exited with 0 while a job built a shard on the drained disk

Status: fixed

**Found by** a model testing the operator's tools.

**Cause.** The count of shards omitted the targets of running jobs.

**Fix.** The status of a draining node or disk includes them.

**Test.** `TestDrainCountsTheShardOfARunningJob`.

**Cost.** The drain waits for that job, and then for the move of its shard.
