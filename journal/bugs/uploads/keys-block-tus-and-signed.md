# Keyed uploads filled the register tables, and stopped tus uploads and signed paths

Status: fixed

- **Found by** a model testing the register fixes. After 57,000 keyed uploads on 2 x 3 nodes of 256 MiB, each last `PATCH` got 503 with a misleading message, and no alert covered it.
- **Cause:** keys could take a whole table, and the slot of an unsigned tus upload was created only at its completion.
- **Fix:** the upload's creation writes the slot. Keys, short signed paths and long registers each take at most three times the free space, and the table has twice the memory. Nothing is evicted, because that gave wrong answers, so above [the capacity](../../../docs/use/uploads.md#where-the-state-is) a caller's own new key gets 503 and `HaystoreRegistersFull` fires. The Go client replaces and then drops its own key without using up an attempt, also after `overloaded`. For 10 s after a refusal, a gateway asks the holders before it appends.
- **Tests:** `TestDefaultRegisterTableHoldsTheKeysOfThePeakLoad`, `TestKeysLeaveRoomForNewSignedPaths`, `TestStartedTusUploadCompletesWhenTheRegisterTablesAreFull`, `TestRefusedKeysUseNoAttempt`, `TestRefusedKeysStopCostingAnAppend`, and a case in `deploy/alerts_test.yaml`.
- **Cost:** two more rounds within the site for the creation of an unsigned tus upload. A full table takes 1/16 of `memory_limit` instead of 1/32.
