# An object stayed although nobody got its ID

Status: narrowed

- **Found by** models reproducing the known issues and testing uploads: after a crash before the 201, a failed last `PATCH`, and a disconnect while the slot was filled.
- **Cause:** nothing remembered the object, and the client was checked only before the slot.
- **Fix:** the gateway [settles](../docs/registers.md#unknown-outcomes) the object, and any tus request adopts one that filled the slot. After a crash it deletes the object only once a repeat has stored another. Without that, only an empty register would say that no 201 was sent, and a lost one would then delete an acknowledged object. Without a key nothing can tell.
- **Tests:** `TestObjectIsDeletedIfItsClientLeavesWhileTheSlotIsFilled`, `TestObjectOfACrashedUploadIsDeletedOnceARepeatFillsItsSlot`, and as an expected failure `TestObjectOfACrashedUploadIsDeletedWithoutARepeat`.
- **Cost:** up to three unsynced writes to `data_dir` per upload with a slot.
