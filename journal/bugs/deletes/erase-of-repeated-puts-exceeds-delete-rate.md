# An `erase` that named many objects of one chain of links followed the chain for each of them.

Status: fixed

- **Found by:** a model reading the fix for repeated S3 writes, and a model testing the storage core.
- **Symptom:** after 3,000 equal PUTs, `erase` of 200 of their IDs failed with "deletes exceed 60000 needles per second", and the gateway grew to 473 MiB.
- **Cause:** each named object inherited the links of all its predecessors, and marked them again.
- **Fix:** a link to another named object is not followed. Its owner takes over that object's `pending`. The same steps now succeed within 119 MiB.
- **Test:** `TestChainOfLinksIsFollowedOnceForAllNamedObjects`.
- **Cost:** none.
