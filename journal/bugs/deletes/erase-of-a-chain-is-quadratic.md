# An `erase` that named many objects of one chain of links followed the chain for each of them.

Status: fixed

- **Found by:** a model reading the fix for repeated S3 writes.
- **Symptom:** 50 objects of a chain of 100 took 2,798 directory calls. By extrapolation, a batch of a chain of 15,000 equal PUTs timed out.
- **Cause:** each named object inherited the links of all its predecessors.
- **Fix:** a link to another named object is not followed. Its owner takes over that object's `pending`.
- **Test:** `TestChainOfLinksIsFollowedOnceForAllNamedObjects`.
- **Cost:** none.
