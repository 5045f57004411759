# DeleteBucket never answered beside concurrent writes

Status: fixed

**Found by** a model testing the core.

**How it showed.** Ten clients deleted absent keys of an empty bucket. DeleteBucket got no response in 30 s, and deleted the bucket long after its client had left.

**Cause.** Each write that meets the fence makes the deletion start over, and that loop had no limit. The loops of other writes and of bucket settings had none either.

**Fix.** All of them end after 10 s, with 503.

**Cost.** None.

**Test.** `TestDeleteBucketEndsIfConcurrentWritesKeepInterruptingIt`.
