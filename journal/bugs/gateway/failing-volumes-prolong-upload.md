# An upload got its 503 late while every new volume failed

Status: fixed

**Found by** a model that repeated the unit tests. `TestFailingAllocationsBackOff` failed in 62 of 3,000 runs under the race detector, and in 6 of 3,000 without: the refusal took up to 14 s. It was not staged on real processes.

**Cause.** Each attempt restarts an upload's wait of 5 s for a volume, even if that volume fails at once. Only the limit of eight attempts bounded the sum.

**Fix.** The upload also fails once allocations have failed for 9 s without a commit, and no volume is open.

**Test.** `TestVolumesThatFailAtOnceDoNotProlongAWaitForAVolume`, whose upload waited 22 s without the fix. The first test is unchanged, and passed 4,000 runs under the race detector.

**Cost.** Such an upload gets 503 even if a later volume would have worked.
