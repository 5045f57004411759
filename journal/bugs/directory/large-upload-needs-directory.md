# An upload above 16 MiB needs the directories, even into an open volume.

Status: open

**Found by** a model testing the clients.

**How it showed.** With both directories paused for 45 s, uploads of 2 and 16 MiB got 201, and one of 17 MiB got 503 after its whole body.

**Cause.** A store confirms parts only under a lease, and both directories commit a manifest's position before it is acknowledged.

**Fix.** None. Both steps keep the collector from deleting the parts of an acknowledged object. The error is retryable, and nothing is lost. Without the commit, these executions look alike to the collector:

| | while the gateway reaches no directory | afterwards | the parts must |
|---|---|---|---|
| A | It stores the parts. Power fails before the manifest. | The four stores restart. The gateway is lost. | be erased |
| B | It stores the parts and the manifest, and answers 201. | The four stores restart from snapshots taken between the two. The gateway is lost. | stay, because [the current disks can return](old-disks-collect-live-parts.md) |

Every running process has the same bytes in both. Only a record outside those five machines, made before the 201, can separate them.

| alternative | why it was rejected |
|---|---|
| The parts' stores record the manifest, or take the collector's fence themselves. | They can be the manifest's stores, and are rolled back with it. |
| The collector needs the writer's word that an upload failed. | A crashed writer gives none, and it is the usual cause of abandoned parts. |
| The directory distrusts minimum lengths only after its own outage. | A gateway cannot tell that outage from a partition, of which the directory knows nothing. |
| It never trusts a provisional length. | Each power loss then needs `admin compact --all --force`, which decides between A and B blindly. |

**Tried.** The last alternative keeps the parts in both executions, so it was built: the writer allocates its volumes without `CommitsManifests`. It was run once on real processes, and not kept.

| scenario | that build | the current one |
|---|---|---|
| 17 MiB after one site's directory has been paused for 45 s | 201 | not run; see the test below |
| 17 MiB after both have been paused for 45 s | **503**, since leases last 40 s | 503, as first reported |
| All nodes are killed during an upload and restarted, and all volumes are sealed and compacted. | **All four holders keep the abandoned part.** | It is erased. |

So it leaves the reported case as it is, and turns a retryable error into client data that stays on disk after an ordinary power loss. The audit also missed a lost manifest, which failed `TestPartsOutlastTheReplacementOfTheOnlyDiskWithTheirManifest`.

**Tests.** `TestManifestIsAppendedToAnOpenVolumeWithoutADirectory` is expected to fail. `TestManifestIsCommittedBeforeItsAcknowledgement` covers the commit.

**Cost.** Such uploads fail once either directory has lacked a majority for 30 s.
