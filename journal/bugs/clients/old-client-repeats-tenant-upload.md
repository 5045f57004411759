# The Go client of cluster version 3 stores eight objects for one failed upload with a tenant's key

Status: closed without a fix. Cluster version 6 does not support that client.

**Found by** a model testing restores and upgrades. `put` failed with "cluster unavailable", and left 8 live objects whose IDs the application lacked.

**Cause.** That client cannot parse a tenant's ID, takes it for corruption, and retries under a new idempotency key.

**Fix.** None for that release; `docs/operate/tenants.md` says to upgrade first. A relay recorded one `put` of `0bd3ce0`, and eight `put` commands of `45d35b1d` for one file. Apart from the random idempotency keys, the eight requests were equal byte for byte, and the latter must store eight objects.

| a gateway could | why that fails |
|---|---|
| refuse the first request, or a repeat of the same bytes | Version 4's client treats each status like version 3's, so its uploads would fail too. |
| return the first ID for a repeat | Two uploads would share an object, and one's delete would lose the other. |
| answer with a redirect that only one client follows | The clients differ only for `Haystore-Locations`. Neither follows it for a `POST`: both refuse a change of method, and cannot replay the body. |
| wait for the old client's delete | It rejects the ID before it sends one. |
| issue IDs that version 3 can parse | Their format has no field for a tenant. The clients and gateways of later versions would take such an object for the default tenant's. |

Today's client had the same mistake for any later format of IDs. It now fails after one upload, and its error has the ID.

**Test.** `TestVersion3ClientStoresOneObjectForATenant` was expected to fail, and is removed. `TestPutIsNotRepeatedForAnIDOfAnUnknownFormat` covers the current client.

**Cost.** None.
