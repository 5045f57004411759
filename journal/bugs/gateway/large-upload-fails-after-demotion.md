# Parts that moved from flash to hard disks during their upload counted as lost.

Status: fixed

**Found by** a model testing the storage core.

**How it showed.** With volumes of 32 MiB that moved as soon as they were sealed, two of three uploads of 160 MB got 503 in a healthy cluster.

**Cause.** The gateway asked only a part's four original stores. Appending the part again filled further volumes, which moved too.

**Fix.** For an unconfirmed part, the gateway asks both directories for the current holders, and lets those confirm it. They too need a lease, so they know any upload fence.
Stripes needed [a further fix](large-upload-fails-after-striping.md).

**Tests.** `TestMovedPartIsConfirmedByItsNewHolder`.

**Cost.** One lookup in each directory for each unconfirmed part.
