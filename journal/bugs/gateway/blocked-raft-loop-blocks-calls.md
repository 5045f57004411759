# A blocked Raft loop blocked the other members' calls

Status: fixed

**Found by** a model reviewing the code. It was not seen on real processes.

**Cause.** Raft messages are handled in order on the connection's reader, which waited without limit for room in the loop's queue.

**Fix.** After 250 ms the messages are dropped, and later ones at once until the queue has room. Raft repeats them.

**Test.** `TestBlockedLoopBlocksNoOtherCallOnTheConnection`.

**Cost.** None.
