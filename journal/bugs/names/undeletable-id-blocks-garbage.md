# One undeletable ID kept up to 1,000 rows of garbage in the queue

Status: fixed

**Found by** a model reading the fixes of cluster version 5.

**How it showed.** Only in a test: with one failing ID, the collector finished no row of its batch, and never deleted the objects beyond that call of 1,000 IDs. A malformed ID kept all of them.

**Cause.** The collector ended a batch at its first error.

**Fix.** It attempts every ID, and finishes each row whose IDs are all deleted. The others are handed out again.

**Cost.** None.

**Test.** `TestUndeletableIDKeepsOnlyItsOwnRowOfGarbage`.
