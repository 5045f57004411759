# A drain dropped the fragments that stay after `accept-loss`

Status: fixed

- **Found by** a model testing [the fix that keeps them](accept-loss-removes-decodable-stripe.md).
- **Symptom:** five intact fragments could decode a needle whose loss was accepted while two of their holders were down. `drain --wait` said that a node with one of them held no copies, and `remove-node` needed no `--force`.
  After two such nodes, the site removed the other three fragments, and the object stayed unreadable. Without the drains it was restored.
- **Cause:** the acceptance ends the alarm, so the planner retires the fragments. `Disk.ShardCount`, which the drain and the removal test, omits retired shards.
- **Wrong guess:** that such a stripe holds up a drain.
- **Fix:** a drained disk's count includes these fragments, as it does retained trash. `remove-node` and `remove-disk` refuse without `--force` if the node or disk has one, whether it runs or not.
- **Not changed:** `safe-to-restart`, because an absent fragment stays in the record, and `confirm-destroyed`, which accepts only disks that were removed already.
- **Cost:** no job moves such a fragment, and the record does not show whether its stripe really decodes the needle. So the drain lasts until the object is restored or deleted, or the removal is forced. A warning in `status` names the needle. The drain's row there counts only shards that are not retired, and says `done` meanwhile.
- **Test:** `TestDrainWaitsForAFragmentThatMayDecodeAnAcceptedLoss`.
