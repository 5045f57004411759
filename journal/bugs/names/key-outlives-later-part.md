# An S3 key was listed and partly served after the takedown of a later part

Status: fixed

**Found by** a model reading the fixes of cluster version 5.

**How it showed.** After a takedown by ID of the second part, HEAD gave 200, a range of the first part 206 and one of the second `NoSuchKey`. The listing had the key. A lagging member could also list a key after its takedown had ended.

**Cause.** Reads and listings checked only the first ID, and listings read the directory without a barrier.

**Fix.** The table's member checks every ID against its directory, after a read barrier: in listings, and in lookups of rows with several IDs.

**Rejected.** A probe of each part by the gateway would cost a HEAD up to 10,000 reads.

**Cost.** A listing, and a read of a multipart object, take one more round trip within the site, and need a member whose directory is usable. That read loads the tombstones of the parts' volumes.

**Test.** `TestEveryMemberSeesTheTakedownOfALaterPart`; `deleted-content` of `TestS3API`.
