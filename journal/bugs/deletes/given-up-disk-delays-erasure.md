# The collector's wait for a replaced disk kept abandoned parts beyond `erase_deadline`.

Status: fixed

**Found by** a model reproducing the known issues on real processes.

**How it showed.** All nodes crashed during a large upload, and one returned with a new disk. The part was still stored after the deadline.

**Cause.** The wait took half of the deadline, and the part then became trash.

**Fix.** The [minimum length](../directory/old-disks-collect-live-parts.md) shows that no acknowledged manifest is on that disk alone, so nothing waits for it.

**Test.** `TestProvisionalLengthCountsOnlyIfManifestsAreCommitted`.

**Cost.** None beyond that of the minimum length.
