# One hung disk held its node's append memory for ever

Status: fixed

**Found by** a model testing storage. After a burst of clips to a hung disk, clips for the node's other disk got 503.

**Cause.** All disks shared one budget. A stream that waited for it did not read its socket, so it never saw the writer leave and kept its records' share.

**Fix.** A disk may hold half of the budget, and a stream ends after waiting for 35 s.

Two hung disks could still hold both halves. So each disk has a reserve in [the node's budget](../../decisions/system/memory-budget.md).

**Test.** `TestStalledVolumeLeavesMemoryAtItsRelayAndStores`. `TestHungDisksBlockNoAppendToAnother` covers two disks.

**Cost.** A disk has half as many bytes in flight.
