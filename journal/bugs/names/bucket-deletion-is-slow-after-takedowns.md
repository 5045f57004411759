# DeleteBucket took 36 s for 200 keys whose takedown was pending

Status: fixed

**Found by** a model testing the fixes of cluster version 5.

**How it showed.** A bucket that listed as empty took 36 s to delete. The time grew with the number of keys and the round trip of the link.

**Cause.** The gateway deleted their rows one after another.

**Fix.** It deletes 32 at a time.

**Cost.** None.

**Test.** `TestBucketWithManyTakenDownNamesIsDeletedBeforeAClientsTimeout`.
