# One hung disk held its node's append memory for ever

Status: narrowed

**Found by** a model testing storage. After a burst of clips to a hung disk, clips for the node's other disk got 503.

**Cause.** All disks shared one budget. A stream that waited for it did not read its socket, so it never saw the writer leave and kept its records' share.

**Fix.** A disk may hold half of the budget, and a stream ends after waiting for 35 s.

**Limit.** Two hung disks of one node can hold the whole budget until their streams end. Smaller shares would not help on small nodes, since each must admit a record of 16 MiB.

**Test.** `TestStalledVolumeLeavesMemoryAtItsRelayAndStores`, `TestWaitForTheMemoryOfAHungDiskEnds`. `TestKnownBugTwoHungDisksHoldAllAppendMemory` is expected to fail.

**Cost.** A disk has half as many bytes in flight.
