# An interrupted DeleteBucket left parts that nobody could delete

Status: fixed

**Found by** a model reviewing the S3 API.

**How it showed.** The link was cut after the bucket's row was deleted. The repeat got `NoSuchBucket`, and the parts of its uploads counted against the quota for ever.

**Cause.** Only the request itself aborted the uploads, after it had deleted the only row with the bucket's ID.

**Fix.** The deletion also queues that ID as garbage, and the collector aborts the uploads that are left.

**What failed.** Aborting before the deletion would destroy the uploads of a bucket whose deletion then fails because of a concurrent write.

**Cost.** Such parts stay for twice `table.garbage_delay`.

**Test.** `TestCollectorAbortsTheUploadsOfAnInterruptedDeleteBucket`.
