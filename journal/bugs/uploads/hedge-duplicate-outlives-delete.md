# The duplicate of a hedged upload stayed live if its gateway was lost right after the 201.

Status: fixed

- **Found by:** a model reproducing the known issues.
- **Symptom:** the bytes outlasted the delete, and `erasure-status` said `erased`.
- **Cause:** the upload waited only for the sync of the gateway's orphan file.
- **First fix:** it waited up to a second for the tombstone's commit. That cost a round trip, and did not help while the directories were away.
- **Fix:** [the winner names the duplicate](../../decisions/gateway/last-attempt-wins.md), and its stores report that.
- **Test:** `TestDuplicateIsDiscardedWithoutItsGatewayAndTheDirectories`.
