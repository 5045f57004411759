# `remove-node` dropped the fragments kept after `accept-loss` while a replica's holder was down

Status: fixed

- **Found by** a model testing [the fix that guards those fragments](drain-drops-fragments-kept-after-accept-loss.md).
- **Symptom:** five fragments stayed for an accepted loss. A holder of the volume's replicas stopped, and then two holders of those fragments. `remove-node` removed both without `--force`, the site deleted the other three fragments, and the object stayed unreadable.
- **Cause:** the guard selected only retired fragments. While a volume lacks a reachable replica, the planner adopts its surplus shards, so they are not retired.
- **Fix:** `remove-node`, `remove-disk` and the warning in `status` also cover every fragment outside the stripe that serves the volume. A drain counted adopted fragments already.
- **Cost:** none for a volume without an accepted loss.
- **Test:** `TestRemovalRefusesAnAdoptedFragmentThatMayDecodeAnAcceptedLoss`.
