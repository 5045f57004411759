# A live duplicate outlasted its object's delete

Status: fixed

- **Found by** models checking recorded histories and testing uploads: after a link cut during a last `PATCH`, and when a node joined between a key and its repeat.
- **Cause:** an object was kept for good if its proposal had an unknown outcome, or if the list of nodes had changed within 10 s.
- **Fix:** the gateway [settles](../../../docs/design/registers.md#unknown-outcomes) such objects once the register answers. If the gateway or a holder restarts first, or a node leaves the site or becomes a holder, the duplicate is [discarded with the winner](../gateway/crash-before-201-keeps-object.md), unless [its register is lost](substitution-keeps-duplicate.md). Epochs make the second rule unnecessary.
- **Tests:** `TestUnknownOutcomeIsRefusedAndItsObjectDeletedOnceTheHoldersAnswer`, `TestWithdrawnObjectStaysIfARepeatMayHaveItsID`, `TestTusCompletionWithAnUnknownOutcomeLeavesOneObject`.
- **Cost:** the file `gateway/unsettled`, and new fields in a slot.
