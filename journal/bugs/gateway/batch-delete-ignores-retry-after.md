# A batch of deletes used up its attempts sooner than a single delete

Status: fixed

**Found by** a model testing the clients: `haystore delete` of two IDs failed in a cut of 3 s, which one ID outlasted.

**Cause.** A 429 or 503 among the results has no `Retry-After`.

**Fix.** The Go client assumes the 1 s that a gateway sends for a single delete.

**Test.** `TestDeleteBatchWaitsASecondAfterARetryableResult`.

**Cost.** None.
