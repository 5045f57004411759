# The download of an unreadable object of 6 to 16 MiB can be reset instead of refused

Status: narrowed

**Found by** a model comparing the promises of two releases. No wrong byte is sent, and the client can resume with `Range`.

**Cause.** Such an object used to be verified whole before the header. It is now read in [shared segments](../../decisions/gateway/shared-segments.md), and a failure in a later one follows the status.

**Fix.** A download loads all its segments before the header, into spare memory. If memory gets short while it waits for its client, they move to the spool. A first version dropped them, and read bytes twice.
A second covered only native downloads without a range. It now covers S3 and ranges too.

**What remains.**

- A range that reaches the object's end over more than two segments, such as `bytes=0-` above 10 MiB. A player that leaves is promised to cost at most two unsent segments. Only a read tells a corrupt third one from an intact one,
  so one of the two promises must yield, or every such range must be refused. Preloading it was the earlier behaviour, which read 14 MB for each seek of 256 KiB.
- Reads that take [over 1 s](preload-exceeds-balancer-timeout.md). Without that limit, the balancers answered 503 for intact objects.
- A gateway without spare memory, and an S3 range that spans several parts.

**Cost.** Such a download waits for up to four reads before its first byte, instead of one, and a player's range of two segments for both. A slow one may take 16 MiB of the spool instead of 6. A completed one reads no more than before.

**Test.** `TestUnreadableEndOfAnObjectOfOneNeedleGetsAStatus`, whose last range is expected to fail. `TestPreloadOfANamedObjectFindsTheUnreadableEndOfItsLastPart`, `TestPreloadedSegmentsAreReadOnceAndReleasedInOrder` and `TestPreloadTakesNoContendedMemory`.
