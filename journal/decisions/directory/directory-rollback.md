# A directory that has lost committed state

## Problem

The floor and the stamps ([consensus-recovery.md](consensus-recovery.md)) protect one member that has lost entries. Three
staged faults went beyond that:

- A delete commits on three members. Two return with old disks, and form a quorum with the two that were down. The deleted
  object is served again, and the other site never resends the tombstone, because its outbox is trimmed.
- A site is rebuilt, and the old one is switched on again. The other site refuses it, but it grants leases to its own stores.
- Three intact members cannot restart, because each waits for three reports.

## Naming a position in a history

A plain version is no mark: the rolled-back directory soon counts past it. These were compared on paper.

| option | why not |
|---|---|
| a hash chain over the commands | Checking an old mark needs the hash at that position, so a table that grows with every command. Every cursor, on the wire and in the stores' files, needs a further field. |
| a random ID per leader, with its last version | A small table, but the same further field. |
| a new incarnation after every restart of several members | No marks are needed, but each restart costs a full import, and a site could not restart while the other is dark. |
| each leader skips a random 2^39 to 2^40 versions | Chosen. The existing cursors become marks, and the table has 17 bytes per election. |

A mark from the epoch in which the history branched always falls into the gap. One from a later, lost epoch is missed only if
the new history has used the same number, a chance of about its length in 2^39.

The other site keeps two marks, because one could be overwritten before it is checked. A rolled-back directory's first
request already has a higher version than the mark. So the mark of imports moves only with facts, which a leader sends after it has
checked a response. The mark of confirmations moves only within the epoch that has checked it.

A replaced directory could find itself behind a store's cursor, take a new incarnation, and displace its successor, which
would then stop for good. The first version did exactly that in `TestReplacedDirectoryStopsForGood`. An identity therefore names
the incarnation of its bootstrap too.

## The member that kept the entries

Raft assumes that this cannot happen. The library answers an append below its commit index as a match without comparing
terms, and the rolled-back members may use the lost terms again. So a recovery that the floor does not cover raises the term by a
random amount, each envelope names the sender's last applied entry, and a leader sends entries and snapshots only to members whose
entry is in its history. Wiping such a member would have been simpler, but it may hold the last copy of a tombstone
if the other site was rebuilt meanwhile (`TestLastMemberWithATombstoneRestoresItInBothSites`). It sends its facts first.

Entries that this member had stored, without knowing that they were committed, are still overwritten.

## Restarting with three members

| option | result |
|---|---|
| always accept a bare quorum after a delay | One old disk would suffice to serve deleted objects while the other site is dark. |
| never | Writes stop in both sites until an operator acts, although nothing is lost. |
| accept it while the other site answers | Chosen. Its marks reveal a loss, and its state repairs it. |

For the remaining case, `directory recover` could have made its own disk the new group, as etcd's `--force-new-cluster` does. But
the operator cannot tell which survivor is newest, and an older one would be behind the stores' marks, with no other site to import from.
The command only sets a flag. The flagged member names the survivor with the newest log, which demotes the others to learners.
