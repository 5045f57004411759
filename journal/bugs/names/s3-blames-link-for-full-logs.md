# S3 says that the other site is unreachable while no gateway can write its name log

Status: fixed

- **Found by:** a model testing the storage core, with every gateway's `data_dir` full and the link up.
- **Cause:** the table reports every missing confirmation as `LinkDown`, which had one message.
- **Fix:** such a write's 503 names the name table and points to `haystore status`, which has the cause. `/readyz/uploads` stays at 200, because native uploads still succeed, and no other gateway could take the S3 write.
- **Cost:** none.
- **Test:** `TestUnconfirmedWriteOfANameDoesNotClaimALinkOutage`.
