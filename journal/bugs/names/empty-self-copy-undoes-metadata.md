# A copy of an empty S3 object to itself undid a change of its metadata

Status: fixed

**Found by** a model reading the fixes of cluster version 5.

**How it showed.** A copy that added a checksum ran beside a PUT with new metadata. Both succeeded, and 53 of 60 keys ended with the old metadata.

**Cause.** The copy required the source's ETag and first ID. All empty objects have one ETag, and no ID.

**Fix.** For an empty object the condition has the row's version. A takedown's deletion of the key uses it too.

**Cost.** Such a copy gets 409. A leader of cluster version 4 ignores the version.

**Test.** `TestUnchangedConditionDetectsAnOverwriteOfAnEmptyObject`.
