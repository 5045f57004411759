# When may a dead gateway's S3 object be deleted?

**Problem.** A gateway that dies between an append and the table's write leaves an object that no key has. It counts against the quota, and outlasts the erasure of its key.
In a staged crash during 32 uploads, each stored object stayed. The [earlier designs](../../bugs/names/unbound-s3-object-outlives-delete.md) could delete acknowledged objects.

**Decision.** The needle names its key and a continuity ID of the home group. The home leader cancels the needle under the key's lock, if no row has it and the ID is unchanged. The [design](../../../docs/design/names.md#objects-of-a-dead-gateway) has the rules.

| question | chosen | rejected |
|---|---|---|
| What proves that no entry was lost? | A random ID in the replicated state, which each `Verify` command replaces. The needle has the one that its gateway knew before the append. | The time of the last recovery against the needle's upload time: a fast clock forges the proof. The Raft branch term: a split's upper half starts at zero again, so old disks that repeat a split would match. |
| Where does a new gateway get the ID? | From the call with a stale base that its first write to a group made anyway. That now precedes the append, for at most 0.5 s. | A lookup's response, which comes from the gateway's own site and often from a follower. |
| What refuses a late write? | A tombstone under the needle's hash. It has no name, and splits, merges and backups already carry tombstones. | A refusal under the write's ID, which changes after a fence. |
| How is the refusal stored? | As a negative `FailedCondition`. | A new field of the receipt: a path that ignores it would read a success. |
| What deletes a manifest? | A discard of its own needle. | The normal delete, which includes the parts. Two attempts of one manifest share them, so the delete of the unbound one would destroy the bound one. This was found by reading `storeParts`, before it ran. |
| Are versions checked? | Yes, from the row version that the needle names, and at most 16,384. | Only the current rows: a replaced manifest would get a discard mark while its owner can still recover it. |
| Does it replace `namedobjects.Resolver`? | No. A receipt outlasts a restart of the group, needs no garbage delay, and works under cluster version 5. | |

**Cost.** A PUT makes no further call or sync. Its needle grows by 26 bytes plus the bucket's name and the key, 35 more for a part, and its write reads one more tombstone. That was not benchmarked.
A crash costs one table write for each object of the gateway's last 3 to 6 s.

**Evidence.** `TestCancellationModelDeletesNoAcknowledgedObject` explores all orders of one object's steps with three undetected rollbacks, and finds a loss for each of four seeded bugs: no tombstone, no continuity check, an ID that outlasts a recovery, and no check of the row.
It assumes that no paused gateway outlasts the loss of a confirmed cancellation in both sites. The garbage row is then lost too, unless its delay had ended.
On real processes, a gateway is killed or paused with 32 stored PUTs and parts. Without the cancellation, all 32 were still live after two minutes. With it, each subtest ended within 30 s, with none left and no garbage delay. Without the check of the rows, the test lost an acknowledged part.
There the resumed gateway's writes have timed out, so only the tests in one process reach the refusal of a late write.

**Not built.** A restarted group could keep its ID if the peer that verifies it has run throughout, because that has every acknowledged write. This would cover the power loss of one site.
