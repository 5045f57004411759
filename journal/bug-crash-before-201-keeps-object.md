# An object stayed although nobody got its ID

Status: narrowed

- **Found by** models reproducing the known issues and testing uploads: after a crash before the 201, a failed last `PATCH`, and a disconnect while the slot was filled.
- **Cause:** nothing remembered the object, and the client was checked only before the slot.
- **Fix:** the gateway [settles](../docs/registers.md#unknown-outcomes) the object, and any tus request adopts one that filled the slot. After a crash the object stays, and is linked to a repeat's object, whose `erasure-status` names it. Deleting it once a repeat had stored another [lost acknowledged objects](bug-settler-deletes-acknowledged-after-site-loss.md): nothing proves that no 201 was sent. Without a repeat no fix exists, because a crash just before the 201 and one just after it leave the same state. `HaystoreUnreferencedObjects` fires when a gateway links or gives up such an object. An upload without a slot leaves no trace.
- **Tests:** `TestObjectIsDeletedIfItsClientLeavesWhileTheSlotIsFilled`, `TestObjectOfACrashedUploadIsKeptAndLinkedToItsRepeat`, and as expected failures `TestObjectOfACrashedUploadIsDeletedOnceARepeatFillsItsSlot` and `TestObjectOfACrashedUploadIsDeletedWithoutARepeat`.
- **Cost:** up to three unsynced writes to `data_dir` per upload with a slot.
