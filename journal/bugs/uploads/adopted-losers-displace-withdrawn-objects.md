# The other site's duplicates could fill a gateway's queue of withdrawn objects

Status: fixed

**Found by** a model reading the fixes of cluster version 5.

**How it showed.** Only in a test: after 20,000 calls of `ReplicateLoser`, the gateway kept the object of its own failed upload.

**Cause.** While the directories commit nothing, up to four gateways take [the duplicates of a whole site](substitution-keeps-duplicate.md). Those shared one limit with their own objects.

**Fix.** Each kind has its own limit. A duplicate beyond it is still discarded by the gateway that stored it.

**Cost.** The queue can take twice the memory.

**Test.** `TestAdoptedLosersDisplaceNoWithdrawnObject`.
