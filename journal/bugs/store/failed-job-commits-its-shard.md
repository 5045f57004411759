# A target could commit its shard after the job had failed

Status: fixed

**Found by** a model that repeated the unit tests on two cores: `TestHungTargetEndsTheJob` failed once, with the target's files still on its disk. It was not staged on real processes.

**Cause.** The target learns of a failure by the cancellation of its call, or by its next report. If its disk resumed first, it committed a surplus shard.
That did not recur in 300 runs, but did at once with the cancellation suppressed.

**Fix.** The target reports to the coordinator once more after its last write, and aborts if that fails. A job that fails during the final sync still leaves a surplus shard, which the target reports to the directory.

**Test.** `TestTargetCommitsNoShardOfAFailedJobWithoutACancellation`, which fails without the fix.

**Cost.** One call for each shard that a job builds.
