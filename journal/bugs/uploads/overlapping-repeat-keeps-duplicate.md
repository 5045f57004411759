# With one holder down, an overtaken repeat left a live duplicate

Status: fixed

- **Found by** a model checking recorded histories, and by the simulator. Both requests got 201 with one ID, and 13 of 30 keys kept a copy after its delete.
- **Cause:** the slower request proposed its object from a read that preceded its body. Deleting a proposed object needs all three holders to have run since.
- **Fix:** if a holder did not answer the first read, the request reads again after its append. It then proposes nothing, and deletes its object at once. So does a simultaneous proposal that [loses within 0.9 s](refused-upload-keeps-object.md). Any other duplicate is [discarded with the winner](../gateway/crash-before-201-keeps-object.md), unless [its register is lost](substitution-keeps-duplicate.md).
- **Test:** `TestOvertakenRepeatIsDeletedWhileAHolderIsDown`, `TestNeedleOfACrashedUploadLeadsToTheWinnerOfItsKey`.
- **Cost:** one more round for each upload with a slot while one of its holders fails or is over 20 ms late.
