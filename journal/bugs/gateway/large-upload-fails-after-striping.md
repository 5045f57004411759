# Parts that moved into a stripe during their upload counted as lost.

Status: fixed

**Found by** a model testing the storage core.

**How it showed.** With seven nodes in each site, and volumes of 32 MiB that became stripes as soon as they were sealed, an upload of 160 MB got 503 after 60 s and 18 closed volumes.

**Cause.** Only replicas [confirmed a part](large-upload-fails-after-demotion.md). Appending it again filled further volumes, which became stripes too.

**Fix.** In each site, all six fragments of one stripe may confirm a part instead of two replicas. Each holder checks the tombstone and the upload fence under its lease, as a replica's does,
so the [collector's race](../../decisions/directory/part-collection.md) is unchanged. The fragment whose range includes the part must hold it. The same upload got 201 after 20 s and 4 volumes.

**Tests.** `TestEveryFragmentConfirmsOnlyLiveUnfencedParts`, `TestStripedPartIsConfirmedOnlyByAWholeStripe`.

**Cost.** A new field in the response of `ConfirmParts`. With an earlier build or a silent holder, the part is appended again.
