# A repeated takedown of an S3 key did not print the IDs for `erase`

Status: fixed

**Found by** a model reading the fixes of cluster version 5. Others saw it after a DeleteBucket, and after a cut.

**How it showed.** A second run said `never_issued`, so a lost response lost the IDs. After a takedown during a cut and an overwrite, the repeat printed only the new ID: `erase --wait` exited with 0 while four nodes had the original.

**Cause.** Only the key's row led to the IDs, and a takedown, an overwrite or a deletion of the bucket ends it.

**Fix.** The commit of the tombstones links the IDs to a 64-bit hash of the name. Each run reads those links in both sites, takes the objects down again, and prints them too.

**Cost.** A permanent record in both directories for each ID, and one more round trip between the sites. During a cut an absent key is `pending`. Takedowns by earlier builds have no record.

**Test.** `takedown` and `takedown-batch` of `TestS3API`.
