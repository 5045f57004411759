# A repeated key returned the ID of a deleted duplicate

Status: fixed

- **Found by** a model reproducing the known issues. After failed syncs and a power loss of two holders, a repeat got 201 with an ID that gave 404.
- **Cause:** a holder voted from memory when its sync failed or took 0.3 s, so the overruled ID could return.
- **Fix:** a holder answers only with a synced state. After a failed write it abstains until a snapshot has replaced the file.
- **Tests:** `TestOverruledValueDoesNotReturnAfterAPowerLoss`, and `TestHolderAbstainsWhileItsDiskHangs`, which replaces a test that demanded votes from memory. The original script cannot reach its scenario: it needs an upload that is acknowledged without a majority, and records of ballot 1, which gateways do not propose. The first test stages those records, the failing syncs and the power loss.
- **Cost:** keys, signed paths and tus get 503 while two of three holders cannot write.
