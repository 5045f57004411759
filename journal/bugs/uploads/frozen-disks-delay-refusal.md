# With frozen disks, an upload is refused after up to 34 s instead of 30

Status: open

**Found by** a model reading the journal. The figure is from one run of [the earlier fix](attempts-restart-append-timeout.md).

**Cause.** The 30 s count only the time in which an attempt waits for its stores. The transfers, and the waits for a volume between attempts, come on top.

**Fix.** None. Counting those too would fail uploads that wait in a moving queue on a slow link.

**Cost.** None.

**Test.** `TestUploadToHungStoresFailsWithinTheProgressTimeout`, expected to fail.
