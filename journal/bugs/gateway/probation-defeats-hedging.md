# One paused store failed hundreds of uploads while another node was on probation

Status: fixed

**Found by** a model checking a record of requests, in a site of three nodes.

**Cause.** Placement ranked a node on probation below any healthy one, including the store that the writer asked to avoid. Each new volume was placed on the paused store again.

**Fix.** The writer says which avoided stores are late or have failed, and those rank below probation. A sample of peers also includes nodes on probation, after the healthy ones.

**Test.** `TestFailingStoreRanksBetweenProbationAndSuspicion`.

**Cost.** One optional field in two messages.
