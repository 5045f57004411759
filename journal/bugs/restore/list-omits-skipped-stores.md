# After a restore with skipped stores, `list` and `export` omitted objects and succeeded

Status: fixed

**Found by** a model testing the operator's tools. The four holders of a volume newer than the backup were down and skipped. Its object was absent from the listing, and readable once they returned.

**Cause.** The listing took the directory's volumes for all volumes.

**Fix.** It fails, and names the store, until each skipped store has reported or been removed. While the other site is dark, only this site's stores count, since each volume was written to both.
The audit has [a similar check](skipped-store-passes-guards.md).

**Test.** `TestListingFailsWhileASkippedStoreMayHoldAnUnknownVolume`.

**Cost.** One skipped store blocks `list` and `export` until it is started or removed.
