# An empty S3 object was served after its takedown during a cut

Status: fixed

**Found by** a model testing the fixes of cluster version 5.

**How it showed.** The row was `pending`, and the site that the command reached still answered 200 with the object's metadata. A repeat after the cut deleted the key.

**Cause.** During a cut the table takes no write, so a takedown hides a key through the tombstones of its content. An empty object has no ID.

**Fix.** The takedown commits a link in the directory under a hash of the row's key, version and value. Lookups and listings treat it as a tombstone. A later write of the key has another hash.

**Cost.** A lookup of an empty object waits for a read barrier of the directory, as that of a multipart object does. A listing reads one directory key for each empty object. Earlier builds ignore the link.

**Test.** `checkS3Takedown`, the case `takedown` of `TestS3API`.
