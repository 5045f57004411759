# `admin list` took an old replica's end for the volume's, and omitted objects with exit code 0.

Status: fixed

**Found by** a model reviewing the final answers.

**How it showed.** With the writer's site dark, one holder down and the other on an old disk, every listing lacked 10 of 13 objects.
Another model got an empty listing when the only running holder in each site lacked the file.

**Cause.** The end of an open volume was that of the longest shard that answered, and an unconfirmed length counted as final.

**Fix.** Without a confirmed length, only a process that created a write replica lists the volume, up to the count in its claim table. Otherwise the listing fails.
That alone left the empty listing, because the directory also omitted an unconfirmed volume of length 0.

**Tests.** `TestOnlyTheCreatingProcessListsAVolumeOfUnconfirmedLength`, `TestEmptyVolumeIsListedUntilItsLengthIsConfirmed`.

**Cost.** A listing fails while the audit reports an unconfirmed length.
