# A restore undid the revocations and `--private` of the last 5 s

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** a key was revoked, both sites confirmed it, and both directories were lost at once. After the restore the key uploaded again, and nothing warned.
- **Cause:** the only copies outside the directories were those that the gateways poll every 5 s.
- **Fix:** the leader answers a change once one of its gateways has synced it to its file. The restore also reads the gateways' records, so they precede the first lease.
- **Rejected:** saving at the node that serves the admin request, which may have no gateway.
- **Test:** `TestRestoreKeepsTheLastRevocationAndADeleteWhoseLogIsLost`.
- **Cost:** one call and one sync for each change, under cluster version 5. The request fails, although the change is committed, if no gateway [of either site](../access/tenant-create-fails-without-gateways-of-a.md) can save it.
