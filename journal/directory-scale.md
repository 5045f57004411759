# The directory under 1,500 nodes and 10 million volumes

All runs are single runs of `haystore-scale` on a shared 32-core machine with load averages from 70 to 200. The same
binary varied by a factor of two with that load, and we did not alternate versions. Most rows therefore show what a
profile named and what followed, not an isolated gain.

## Changes

| problem | change | evidence |
|---|---|---|
| At 20,000 deletes/s each of 1,500 gateways sees 13, so every delete was a Raft entry | the leader merges concurrent requests into one record | made from reading the code; afterwards applying took 0.17 cores at 19,400 deletes/s |
| Each delete made every holder's session read the state | current sessions get tombstones from memory, at an interval that grows with the sessions | from reading the code; afterwards 0.07 cores at that rate |
| Every gateway fetched a batch of routes each 100 ms | 1 ms per node, up to 1 s | 1,500 calls/s per site, by arithmetic a tenth of before |
| An inventory had 200 bytes of CBOR for each copy | 64 bucket digests first, then only the buckets that differ | 21.6 million copies per site are inventoried in 19 to 36 s |
| Surveys and candidate lists covered 18,000 disks under the heartbeats' lock: 24% of the leader's samples | both are paced by the number of disks; placement draws 256 | 7% of the samples; 15,000 then 19,400 deletes/s of 20,000 offered, in phases of 8 and 10 s |
| At 10 million volumes, abandoned renewals queued on one lock and each inserted 4,096 volumes into maps: 36% of the samples | subscriptions wait for a read slot, in an index without pointers or rehashing | before: up to 6,453 sessions and 3.6 GB on a member, and the lock was held for minutes; after: about 500 sessions and 1.6 GB |
| A small volume's tombstones shared a block with a 16 KB bitmap | a large value starts its own block | `pread` fell from 19% to 8% of the samples, though late in a restart rather than early |
| A renewal that took 3 s ended its session, and the new one read 14,400 volumes | stores with 1,024 volumes or more wait 10 s | at 1 million volumes no renewal failed under an overload that failed 1,507 heartbeats; not run at 10 million |

We guessed that the bytes of the tombstones would limit a restart. Sending them was 11% of the members' samples, and
reading blocks 40% to 60%.

## What remains

The one complete run at 10 million volumes preceded the last change, and its members and nodes got about 11 cores in
all. The restart took 196 s. Under deletes, site a's renewals timed out, its stores began new sessions, and about 1,380 of
1,500 lacked a full lease. They had not recovered 30 s after the load ended.
The simulation counts a lease as late if any volume's is, and never asks the other site.

The root cause is that a new session costs one block read for each volume even if its cursor is current. Two designs
remove it, and neither is built:

- A member keeps its last response, so that a store can repeat a step instead of losing the session.
- A member keeps the version of each volume's latest tombstone in memory (80 MB), and reads only the volumes that are
  behind it.

Sessions also spread unevenly, from 121 to 527 on the members of one site, because a store that fails moves to the next
member and then stays. The fullest member determines the restart time.
