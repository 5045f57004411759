# A drain drops the fragments that stay after `accept-loss`

Status: open

- **Found by** a model testing [the fix that keeps them](accept-loss-removes-decodable-stripe.md).
- **Symptom:** five intact fragments could decode a needle whose loss was accepted while two of their holders were down. `drain --wait` said that a node with one of them held no copies, and `remove-node` needed no `--force`.
  After two such nodes, the site removed the other three fragments, and the object stayed unreadable. Without the drains it was restored.
- **Cause:** the acceptance ends the alarm, so the planner retires the fragments. `Disk.ShardCount`, which the drain and the removal test, omits retired shards.
- **Wrong guess:** that such a stripe holds up a drain.
- **Left to try:** count these fragments for a drained disk, as `MeasureRetainedTrash` does for trash, and name the lost object in the wait. Nothing was attempted.
- **Test:** `TestDrainWaitsForAFragmentThatMayDecodeAnAcceptedLoss` is expected to fail. It checks the disk's count, so a fix that adds another one must adapt it.
