# A register's timeout counted as success

Status: fixed

- **Found by** a model testing uploads. 64 concurrent uploads put up to 50 objects into one single-use path, and gave one key up to 32 IDs. Paths also took a second object while two holders were down.
- **Cause:** every proposer had to win a round even for a chosen value, so they preempted each other until the timeout. `FillSlot` then acknowledged its own object.
- **Fix:** a proposer that sees a chosen value returns it, and backs off by the duration of a round. Every failure gives 503.
- **Tests:** `TestEveryContendingProposerLearnsTheChosenValue`, `TestUnknownOutcomeIsRefusedAndItsObjectDeletedByTheNextProcess`, `TestTusCompletionWithAnUnknownOutcomeLeavesOneObject`.
- **Cost:** those uploads fail without a majority. The header `Haystore-Idempotency` is gone.
