# With frozen disks, an upload was refused after up to 34 s instead of 30

Status: fixed

**Found by** a model reading the journal. The figure is from one run of [the earlier fix](attempts-restart-append-timeout.md).

**Cause.** The 30 s counted only the time in which an attempt waits for its stores. The transfers, the waits for a volume and the interval of the check came on top.

**Fix.** An upload fails 30 s after its start or its volume pool's last commit, if it has waited for stores for 25 s of those. Its timer ends at that deadline. Counting all transfers would fail uploads that wait in a moving queue on a slow link, so transfers and waits for a volume beyond 5 s still extend the 30 s.

**Cost.** After a long transfer, a freeze of 25 s fails an upload, instead of one of 30 s.

**Test.** `TestUploadToHungStoresFailsWithinTheProgressTimeout`.
