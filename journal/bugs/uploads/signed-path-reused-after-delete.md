# A signed path took a second object after its first was deleted

Status: fixed

- **Found by** a model reproducing the known issues. It needed two orderly restarts, one at a time.
- **Cause:** an ID that only one answering holder had was taken for a deleted duplicate if it had a tombstone.
- **Fix:** with durable votes an overruled ID cannot return, so the check remains only for keys that are past their lifetime.
- **Tests:** `TestSignedPathOfADeletedObjectTakesNoOtherWhileOneHolderIsDown`.
- **Cost:** none.
