# `erase` of an S3 object could purge the first part of a different, replaced object

Status: fixed

**Found by** a model reading the fix of [repeated S3 writes](s3-erased-despite-repeated-put.md).

**How it showed.** By reading. A PUT whose content equalled the first part of the key's multipart object was linked to that part, so its erasure would have ended that part's trash retention. A PUT that got 412 left a link to the live object. No live object was at risk, since `erase` marks only deleted needles.

**Cause.** The gateway compared the IDs by index, and linked before the table had evaluated the conditions.

**Fix.** The leader links only a write whose conditions hold, and only if the whole content is equal. If that write then fails to commit, its discarded object keeps the link, which no other object's erasure follows.

**Cost.** None.

**Tests.** `TestPartsAreLinkedOnlyToARepeatedPartOrAWhollyEqualObject`, `TestRepeatedPutIsLinkedToTheObjectThatItReplaces`.
