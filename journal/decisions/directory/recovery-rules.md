# Lengths, missing needles and the proof of a removal

This replaces the rule of [seal-quorum.md](../store/seal-quorum.md).

## Problem

Seven million checked requests under random faults lost nothing, but staged faults did. The directory judged whole files
and one length, so both possible errors in that length were fatal.

| fault | result |
|---|---|
| one flipped bit in the last write replica | the repair dropped 44 of 45 intact objects, and the audit passed |
| three old disks and a torn tail on the fourth | the volume was truncated, and the full replica removed |
| the last replica returns after it was replaced | its pending removal order was executed |
| one unacknowledged or bad needle without a source | no repair of the volume, ever |
| a site is lost while the other one's stores restart | the volume was never sealed, so never erased or drained |

Each earlier fix had added a case to the quorum of witnesses. The rules in [docs/design/directory.md](../../../docs/design/directory.md#sealing) make a
wrong length harmless instead. The options below were compared by argument; only the chosen ones were built.

## Where a missing needle is recorded

| option | verdict |
|---|---|
| a list in the volume's record | lost with the directory, after which the shards look complete |
| a zeroed placeholder record, listed as bad | a patch in place would make a stripe's parity wrong |
| **a count in the superblock** | such a shard reports its absent needles, and the directory subtracts the tombstones |

A job fixes all offsets before it reads, and a copy ID is built once, so it cannot skip a needle halfway. Passing suspects
from one attempt to the next would need a second protocol. Instead, an attempt that follows such a failure reads everything twice.

## How a removal is ordered

Durable orders, delivered by heartbeat, are decided long before they run. Revoking one races with its delivery, and each left a
marker for good. The leader now inspects and removes in one exchange, and the store enforces the order of events. An inspection
cancels the shard's permit, and candidates are inspected before witnesses. For two removals that rely on each other's candidate to
keep both permits, each would have to inspect its witness before the other inspects its candidate, which is a cycle.
Safety therefore needs neither a single leader nor a directory that was never rolled back.

The first design trusted the witnesses' indexes. A bit that has flipped unnoticed in a replacement then costs an intact copy.
Witnesses are now verified unless a job has just read them back. That is free for compaction, conversion and a fragment's move. A replica's
move reads one more replica, and a returning node costs one read of each of its fragments' twins.

## The model

`internal/directory/model` searches the states of one volume with two acknowledged needles.
[docs/use/guarantees.md](../../../docs/use/guarantees.md#the-recovery-model) has its bounds. It found these faults in the new rules:

| faults | finding | fix |
|---|---|---|
| both write replicas of a site roll back | both audits passed until the seal | a restarted write replica makes an open volume unconfirmed |
| rollback, cut, crash | the old replica made an acknowledged needle look unacknowledged, so its absence raised no alarm | the other site's job must have missed it too |
| bit flips, a lost disk, a crash and a return | a shard with a missing needle was counted while a job kept the planner from running | the alarm covers every shard that is not retired |
| two crashes and a clone | a stripe waited for a machine that takes no shards | contested machines are not counted |

A state costs about 0.1 ms. All orders of the system's own steps multiply quickly: one fault in a stripe gives 185,000 states, because
six inventories can arrive in any order. Deeper searches therefore fix that order, and still inject each fault and return at every point.
The last three findings came from such searches.

The old rules are not in the tree any more. The test restates them on top of the new code, and the model finds each row of
the first table.

## What the model missed

An independent reading, with scripts against a running cluster, found four faults in parts that the model leaves out.

| fault | fix |
|---|---|
| a length from cluster version 1 stayed below a recorded replica, which was then never removed | any revision raises it |
| the first pass of a job that may omit needles showed no progress, so the watchdog ended it on a full volume | it counts as progress |
| an accepted loss silenced a second loss of the restored needle | restoring it ends the acceptance, under a new epoch |
| old parity was kept for a needle that its stripe never had | parity counts only through the data fragments' records |

## What remains

An exact length from a fence may include unacknowledged needles. If their only holder is lost before the repair, the alarm is false,
and needs `accept-loss`. So does a hole that a power loss in both sites tears into the longest tail. Neither can be told from a real loss.
