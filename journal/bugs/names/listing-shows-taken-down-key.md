# A listing showed an S3 key whose takedown was pending

Status: fixed

**Found by** a model reviewing the journal.

**How it showed.** During a cut a takedown deletes a key's content but not its row. Reads answered `NoSuchKey`, while listings showed the key until the operator repeated the takedown.

**Cause.** A listing read only the table, which takes no write during a cut.

**Fix.** The member omits a row whose first object has both a tombstone and a takedown mark in its directory. DeleteBucket deletes such rows if no other is left.

**What failed.** The mark alone is no proof, because a takedown also marks linked copies. Deleting the row in the background would keep the repeated takedown from printing the IDs for `erase`.

**Cost.** A page reads the tombstones of each of its volumes, and needs a member whose directory is usable.

**Tests.** `TestListingOmitsTakenDownNamesAndTheirCommonPrefixes`; `takedown` and `taken-down-bucket` of `TestS3API`.
