# After a restore, the collector missed a manifest in a volume of a writer that it had not listed.

Status: fixed

**Found by** a model testing the disaster tools.

**How it showed.** A slow upload stored its first part before a restore, and ended during the first search after it. It got 201, and answered 503 a minute later.

**Cause.** The part's volume had no recorded writer. Before its second search, the sweep added only the new volumes of the writers in its first listing.

**Fix.** A sweep with an unknown writer adds the new volumes of all writers.

**Test.** `TestRestoredPartMayGetItsManifestFromANewWriter`.

**Cost.** None.
