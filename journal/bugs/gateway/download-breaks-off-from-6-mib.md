# The download of an unreadable object of 6 to 16 MiB can be reset instead of refused

Status: narrowed

**Found by** a model comparing the promises of two releases. No wrong byte is sent, and the client can resume with `Range`.

**Cause.** Such an object used to be verified whole before the header. It is now read in [shared segments](../../decisions/gateway/shared-segments.md), and a failure in a later one follows the status.

**Fix.** A native download without a range loads all its segments before the header, into spare memory. If memory gets short while it waits for its client, they move to the spool. A first version dropped them, and read bytes twice.

**What remains.** A range, an S3 download, a gateway without spare memory, and reads that take [over 1 s](preload-exceeds-balancer-timeout.md). Players send ranges and often leave early, so each would cost up to 16 MiB of reads before its first byte. One read of 16 MiB would also exceed the memory that gateways and stores reserve for a read.

**Cost.** Such a download waits for up to four reads before its first byte, instead of one. A slow one may take 16 MiB of the spool instead of 6. A completed one reads no more than before.

**Test.** `TestUnreadableEndOfAnObjectOfOneNeedleGetsAStatus`, whose half with a range is expected to fail. `TestPreloadedSegmentsAreReadOnceAndReleasedInOrder` and `TestPreloadTakesNoContendedMemory`.
