# An empty S3 object is served after its takedown during a cut

Status: open

**Found by** a model testing the fixes of cluster version 5.

**How it showed.** The row is `pending`, and the site that the command reached still answers 200 with the object's metadata. A repeat after the cut deletes the key.

**Cause.** During a cut the table takes no write, so a takedown hides a key through the tombstones of its content. An empty object has no ID.

**What remains.** No fix was built. The directory could record the row's version under the name's hash, but every lookup and listing of an empty object would have to read that record.

**Test.** `checkS3Takedown`, the case `takedown` of `TestS3API`, is expected to fail at that step.
