# After a backward step of the clocks, expired volumes stayed until the next sweep

Status: fixed

**Found by** the simulator's `expiry-clock-step`, in 3 of 24 seeds: 20 minutes after the clocks were right again, expired objects were still on the disks. It was not staged on real processes.

**Cause.** A leader that examined a volume during the step scheduled its vote by the stepped time, up to 40 days late.

**Fix.** The wait ends at the expiry by the later site's time, which ignores steps. Ending it by the leader's own clock still failed 4 of 60 seeds, because the members may step too.

**Tests.** `TestBackwardStepOfTheLeaderAndTheNodesDoesNotPostponeTheVote`, and two seeds of that kind in `TestSimulatedClusterKeepsItsPromises`.

**Cost.** None.
