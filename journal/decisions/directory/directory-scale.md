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

## Recovery from an overload

In the first complete run at 10 million volumes, site a's renewals timed out under deletes and its stores began new
sessions. Each cost one block read per volume, which kept the members overloaded. About 1,380 of 1,500 stores lacked a full
lease, and they had not recovered 30 s after the load ended. We built two remedies, because each covers a case that the other
does not.

**A store repeats a step.** The member keeps the latest response of each session. It could instead recompute the response,
which saves up to 2 MB per session but repeats the reads during an overload. The kept response rests on the first
request's linearizable read, so the lease counts from that request. The simulation catches a lease that counts from the
repeat at seed 1. Step 0 is never repeated: a delayed copy could recreate a session that a snapshot had ended, and the
store would not see that copy's updates. A large store therefore sends no subscriptions in step 0.

A repeat right after the failure would only be a longer timeout, and alternating repeats with other members would use
up the 32 s that a store has to reach the other site. So the store probes with empty sessions, repeats once when a probe is
granted, and moves only if that fails.

**A member skips volumes whose cursor is current.** This covers a member that has died. The version of each volume's latest
tombstone is not enough. A volume's cursor advanced only with an update, so it was zero without tombstones, and
otherwise often older than the member's process. Each grant now carries one cursor for the whole session. That cursor
is the last version that the lease table has observed. The version that the read barrier returns would be unsafe, because it
can be ahead of the table.

| 10 million volumes, 30 s phases | before | after |
|---|---|---|
| load average | 125 to 200 | 145 to 200 |
| 20,000 deletes/s offered | 2,000/s, 1,280 late leases | 4,900/s, none late, oldest 9 s |
| 100,000 deletes/s offered | 2,000/s, 1,382 late leases | 5,200/s, none late, oldest 15 s |
| restart of all nodes | 196 s | 206 s |

This does not isolate the two remedies. The earlier run also lacked the 10 s timeout and killed a leader before its
burst. In the later one no renewal failed under deletes; 7 failed during the restart, and all 7 repeats succeeded. We stopped it
after the burst because it had reached our 16 GB of disk.

Recovery itself was seen at 1 million volumes and a load average of 340 to 480. During a snapshot restore of 359 s, in which the Raft
term rose by 8, 567 renewals and 348 repeats failed, and 18 leases were late (the oldest was 50 s). In the next phase the leader
was killed, 254 sessions moved, and the oldest lease was 8 s.

[directory-separate-machines.md](directory-separate-machines.md) continues with what remained: restarts, the move to the other
site, snapshots and the balance of sessions.
