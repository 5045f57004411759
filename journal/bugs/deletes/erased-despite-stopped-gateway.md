# `erasure-status` said `erased` while a stopped gateway's duplicate of the object was live.

Status: fixed

- **Found by** a model tracing the duplicates of recorded fault runs. On real processes, a gateway was killed during a keyed upload and stayed down. Another took the repeat, whose object was then deleted and compacted.
- **Cause:** only the gateway that had stored a duplicate linked it, and the check asks no other gateway than the object's own. That gateway also made no link while one of the register's holders was down, or for a proposal of epoch 0.
- **First fix:** each keyed append was reported to a gateway of the other site, which linked it. That report was only in memory, so a power loss of both sites still hid the duplicate.
- **Fix:** the directories [record a dead writer's last needles](../../decisions/gateway/upload-outcomes.md) from the stores.
- **Tests:** `TestFirstAttemptOfAKeyedUploadFollowsTheDeleteOfItsRepeat`, `TestRebuiltDirectoryRecordsTheLastNeedlesOfItsLostGateways`, `TestWithdrawnObjectIsUnacknowledgedWhileItsProofWaitsForAHolder`.
