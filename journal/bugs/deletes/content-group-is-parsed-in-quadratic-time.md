# The erasure check took quadratic time in the size of a content group

Status: fixed

**Found by** a model reading the fixes of cluster version 5.

**How it showed.** Only in a test. Each failed upload of the same content extends that group.

**Cause.** `parseCopyIDs` searched its result for each link.

**Fix.** It uses a set.

**Cost.** None.

**Test.** `TestLargeContentGroupIsParsedInLinearTime`.
