# A short replica that returned through `add-disk` made the collector delete a live object's parts.

Status: fixed

**Found by** two models, testing the storage core and the admin commands.

**How it showed.** A disk was removed, restored from a snapshot and added to its running node. The next search logged "deleted abandoned parts". An
acknowledged object of 17 MiB then answered 503 in both sites, and the audit passed.

**Cause.** The store reported its file's end as the count that its process had acknowledged, although the process had mounted another file. The collector cut
even an exact length to that count, and never asked the second holder for the manifest.

**Fix.** The store takes the count from its claim table, as a fence does. The collector ignores it for a sealed volume. For an open one it asks every holder, and takes the
greatest count or the minimum length. A search also records each live manifest that names a deleted part, which fails the audit.

**Tests.** `TestShortStoreDoesNotCutTheRecordedLength`, `TestAcknowledgedEndDoesNotDependOnTheFile`, `TestLiveManifestWithADeletedPartIsReported`,
`TestManifestWithADeletedPartFailsTheAuditUntilItIsDeletedOrGivenUp`.

**Cost.** One more call for each open volume in a search.
