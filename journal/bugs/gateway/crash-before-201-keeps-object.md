# An object stayed although nobody got its ID

Status: fixed

- **Found by** models reproducing the known issues and testing uploads: after a crash before the 201, a failed last `PATCH`, and a disconnect while the slot was filled.
- **Cause:** nothing remembered the object, and the client was checked only before the slot.
- **Fix:** the gateway [settles](../../../docs/design/registers.md#unknown-outcomes) the object, and any tus request adopts one that filled the slot. After a crash, the needle names its register, and is [discarded with the repeat's object](../../decisions/gateway/upload-outcomes.md). Deleting it as soon as a repeat had stored another [lost acknowledged objects](../time/settler-deletes-acknowledged-after-site-loss.md).
- **Undecidable:** without a key or a repeat, a crash just before the 201 and one just after it leave the same state. The object stays, as the [failure model](../../../docs/use/guarantees.md#unanswered-uploads) says.
- **Tests:** `TestObjectIsDeletedIfItsClientLeavesWhileTheSlotIsFilled`, `TestFirstAttemptOfAKeyedUploadFollowsTheDeleteOfItsRepeat`, `TestNeedleThatMayBeAcknowledgedHasNoWinner`, `TestLastUploadsOfACrashedGatewayStayAndKeepTheSameContentPending`.
