# A site that was rebuilt beside old disks never got the names of the current ones

Status: fixed

**Found by** a model testing the name table.

**How it showed.** Site b was rebuilt while site a ran on old disks. After site a had returned to its current disks, site b answered 404 for acknowledged keys and served deleted ones, without a warning.

**Cause.** A rebuilt group skipped the check of any mark of its predecessor, so it never merged again. The next write then raised its row version above the required one.

**Fix.** Groups record the last mark of each epoch of both sites, and a merge copies those [covered marks](../../../docs/design/names.md#rollbacks-and-rebuilds). A mark that is not covered starts a merge, whoever issued it. The exception for predecessors is gone.

**What failed.** Storing the marks as ordinary tombstones needed no new format, but would have given a cluster without names a row version, and so a loss to accept after each restore.

**Cost.** 17 bytes and one outbox entry for each election, from cluster version 5 on. A snapshot from before a rebuild under version 4 now gives 503 until `accept-name-loss`, although nothing is lost.

**Test.** `TestCurrentDisksEndALossInBothSites`, and the simulator's kind `returning-disks`.

The leaders now also compare their rows in the background, and repair a difference whatever its cause: `TestComparisonRepairsRowsThatNoMarkReveals`.
