# A recovered object was reported as erased while an unrecorded tus chunk had its bytes

Status: fixed

- **Found by** a model testing the fixes of uploads. `erasure-status` said `pending` for the original ID and `erased` for the recovered one, with the chunk on four disks.
- **Cause:** [a chunk with an unknown ID](../uploads/tus-unrecorded-chunk-stays.md) is recorded as a link from the object to itself. `admin recover` copied that link unchanged, so it became an ordinary link to the original.
- **Fix:** the copied link names the recovered object.
- **Test:** `TestRecoveredObjectInheritsTheLinkToUnknownChunks`.
- **Cost:** none.
