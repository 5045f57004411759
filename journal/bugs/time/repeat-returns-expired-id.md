# A repeat of a failed keyed upload got 201 with an ID that had expired.

Status: fixed

- **Found by** a model reading the code of uploads. On real processes, after a link cut that outlasted the `ttl`, 2 of 33 repeats of uploads with 503 got expired IDs.
- **Cause:** the register does not say whether the first upload was acknowledged, and the repeat of an acknowledged one must get the first ID.
- **Fix:** the register names the first gateway. A request that finds an expired, revocable ID asks that gateway, and empties the register if the upload failed there. That gateway also does so itself at the expiry. Nothing is deleted, so this needs no proof from the holders.
- **Tried:** answering 400 `invalid_ttl` broke the promise of the first ID, failed `TestSimulatedClusterKeepsItsPromises`, and was undone. A new object for every late repeat would break it too, and bring back content that a client had deleted.
- **Undecidable,** and so in the [failure model](../../../docs/use/guarantees.md#unanswered-uploads): the repeat gets the expired ID if the first gateway is unreachable or has restarted, or if an earlier repeat failed after confirming the ID. The register then looks the same as after a lost 201. A 503 would fail the repeats of acknowledged uploads during each restart.
- **Tests:** `TestRepeatOfAFailedUploadGetsNoExpiredID`, `TestRepeatOfAnAcknowledgedUploadGetsTheExpiredID`, `TestRepeatGetsTheExpiredIDOfAStoppedGateway`.
- **Cost:** a field in the registers that outlast their objects, and the call `CheckWithdrawal`, which delays such a repeat by at most a second.
