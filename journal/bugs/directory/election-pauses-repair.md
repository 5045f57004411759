# After an election, long-dead nodes counted as a mass failure, and repair stopped.

Status: fixed

**Found by** a model testing the directory.

**How it showed.** Three of eight nodes died one by one and were repaired. After a restart of the leader, a fourth node's shards were never rebuilt.

**Cause.** A new leader does not know whose repair was due. The dead nodes became silent together, and the pause stopped the timers that would have excluded them again.

**Fix.** A node that was committed as down does not count towards a mass failure until it has sent a heartbeat.

**Test.** `TestNodesThatWereDownBeforeTheElectionAreNoMassFailure`.

**Cost.** None.
