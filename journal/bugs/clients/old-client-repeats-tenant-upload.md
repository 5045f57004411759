# The Go client of cluster version 3 stores eight objects for one failed upload with a tenant's key

Status: open

**Found by** a model testing restores and upgrades. `put` failed with "cluster unavailable", and left 8 live objects whose IDs the application lacked.

**Cause.** That client cannot parse a tenant's ID, takes it for corruption, and retries under a new idempotency key.

**Fix.** None for that release. A gateway cannot refuse only its uploads: they have the same headers as those of version 4's client, and a repeat looks like a second upload of the same bytes. `docs/operate/tenants.md` says to upgrade first.
Today's client had the same mistake for any later format of IDs. It now fails after one upload, and its error has the ID.

**Test.** `TestVersion3ClientStoresOneObjectForATenant` is expected to fail. `TestPutIsNotRepeatedForAnIDOfAnUnknownFormat` covers the current client.

**Cost.** None.
