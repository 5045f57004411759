# A copy of a taken-down S3 key got 503 for ever

Status: fixed

**Found by** a model testing the public interfaces.

**How it showed.** While the takedown was pending, GET gave `NoSuchKey` and CopyObject a retryable error.

**Cause.** The copy took any failure to read its source as transient.

**Fix.** It probes the source before it evaluates its conditions.

**Cost.** One call to a holder for each copy.

**Test.** `takedown` of `TestS3API`.
