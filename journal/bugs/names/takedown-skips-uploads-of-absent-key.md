# A takedown of a key without an object left its open multipart uploads

Status: fixed

**Found by** a model testing the fixes of cluster version 5.

**How it showed.** The row said `never_issued`. The upload stayed, and its completion was served.

**Cause.** The takedown ended when it found no object.

**Fix.** It goes on with the uploads, and says `never_issued` only if there is neither an upload nor [an earlier takedown](repeated-takedown-loses-ids.md). If the key has an object after the aborts, the row is `pending`.

**Cost.** A repeat also aborts an upload that began since the last run.

**Test.** `takedown-uploads` of `TestS3API`.
