# The gateway that acknowledged a delete served the object again after 80,000 further deletes.

Status: fixed

- **Found by** a model checking recorded requests.
- **Symptom:** 200 after 404, while the holders kept their leases but got no tombstones.
- **Cause:** the set of deleted needles dropped its generations by count.
- **Fix:** a generation also lasts at least a minute, which exceeds the lease.
- **Test:** `TestDeletedSetKeepsRecentNeedlesInBoundedMemory`.
- **Cost:** the set holds up to two minutes of a gateway's deletes, outside the memory budgets.
