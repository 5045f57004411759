# `erasure-status` said `erased` while a stopped gateway's duplicate of the object was live.

Status: narrowed

- **Found by** a model tracing the duplicates of recorded fault runs. On real processes, a gateway was killed during a keyed upload and stayed down. Another took the repeat, whose object was then deleted and compacted.
- **Cause:** only the gateway that had stored a duplicate linked it, and the check asks no other gateway than the object's own. That gateway also made no link while one of the register's holders was down, or for a proposal of epoch 0.
- **Fix:** each append for a key, signed path or tus object is [reported to a gateway of the other site](../docs/registers.md#unknown-outcomes), which links it and deletes nothing. The storing gateway links as soon as a majority answers, in any epoch. A linked append beyond its volume's exact length does not count as live.
- **What remains:** the report is kept only in memory, and the gateway's own file is not synced. If both are lost before the repeat, as in a power loss of both sites, there is no link. Recording each append in the register first would add a round trip and three syncs to every such upload and to each hedge, and was not tried.
- **Tests:** `TestDuplicateOfALostGatewayIsLinkedByTheReceiverOfItsReport`, `TestWithdrawnObjectIsLinkedWhileItsProofWaitsForAHolder`, `TestLinkedAttemptBeyondTheSealedLengthIsNotLive`. `TestDuplicateIsLinkedAfterBothGatewaysHaveLostItsAttempt` is an expected failure.
- **Cost:** the call `ReportAttempt` for each such append, which the upload does not await. If no further one follows within a second, the receiver reads the register once. Gateways of earlier builds send and take no reports.
