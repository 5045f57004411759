# An upload above 16 MiB needs the directories, even into an open volume.

Status: open

**Found by** a model testing the clients.

**How it showed.** With both directories paused for 45 s, uploads of 2 and 16 MiB got 201, and one of 17 MiB got 503 after its whole body.

**Cause.** A store confirms parts only under a lease, and both directories commit a manifest's position before it is acknowledged.

**Fix.** None. Both steps keep the collector from deleting the parts of an acknowledged object. A store without a lease cannot tell a paused directory from one that it cannot reach, and that has
fenced and collected the parts. Without the commit, [old disks hide the manifest](bug-old-disks-collect-live-parts.md). The error is retryable, and nothing is lost.

**Tests.** `TestAppendToAnOpenVolumeNeedsNoDirectory` is expected to fail for a manifest.

**Cost.** Such uploads fail while either directory lacks a majority.
