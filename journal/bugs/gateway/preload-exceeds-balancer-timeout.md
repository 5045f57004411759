# A clip on slow disks got 503 behind a load balancer

Status: fixed

**Found by** a model testing reads from a surviving site. No release had the bug.

**How it showed.** With segments that took about 1 s each, HAProxy answered 503 after 3 s for downloads of 16 MiB without a range.

**Cause.** The [preload](download-breaks-off-from-6-mib.md) read up to four segments before the header, without a time limit.

**Fix.** The preload is canceled 1 s after the start of the request, and the download reads the other segments after its header.

**Cost.** The canceled segment is read again. A failure in a later segment of such a slow download resets the connection.

**Test.** `TestPreloadLeavesSlowSegmentsToTheDownload`.
