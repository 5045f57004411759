# `erasure-status` names another tenant's object as a possible duplicate

Status: fixed

- **Found by:** a model testing tenants and access. After a gateway's crash, the status of one tenant's object named an acknowledged object of another. The first tenant's application lacks that ID, so the runbook said to delete it.
- **Cause:** the match compared only size and checksum.
- **Fix:** it compares the tenant too. The matches of deleted duplicates and of parts still ignore it: they name no object, and only delay `erased`.
- **Test:** `TestErasureWaitsForUnacknowledgedNeedlesWithItsContent/other_tenant`.
