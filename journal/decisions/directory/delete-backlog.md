# How do deletes lower the usage exactly, without reads in Raft's apply loop?

## Problem

A repeated delete must count once, so every member of the allocating site read the volume's tombstones and its record in the apply loop. That was 87% of the loop, and limited a directory to
about 21,000 deletes/s on any number of cores. The mix needs 37,500 in the fifth year.

The scale benchmark also distorted the figures. It preloaded volumes as if they preceded cluster version 4, and the leader kept trying to read their last needles. Correcting that alone took an idle leader from 1.42 and 1.44 cores
to 0.13 and 0.10, and a delete from 57 and 57 µs of its CPU time to 51 and 50 (two runs each, on three busy cores).

## Decision

A delete writes its IDs to a backlog, under a version just below those of its tombstones. An ID is a repeat exactly if a lower version has its tombstone. The leader finds the repeats in a snapshot, on half of its cores
and with one read of each volume for each pass, and commits their indexes. Members then only sum the IDs.

For the usage, a delete happens at that command. Three rules follow:

- A fold raises versions, so it stops below the backlog.
- A page of a recount sees only the tombstones below the backlog. It is committed once the deletes from before its read are counted, because the stores omit those objects.
- The backlog is part of the state, so it survives elections and rollbacks. A rebuild or restore has none, and recounts as before.

The leader also plans the folds, and commits the keys and their union. A revision rejects a stale plan. The list of volumes that are due is only in its memory: a volume that an election drops becomes due again.

| option | result |
|---|---|
| reading tombstones in the leader's handlers | 20,300 to 30,900 deletes/s in a prototype, because deletes share few reads |
| committing sums instead of indexes | They depend on the recount's cursor, which moves every 20 ms, so plans would keep being rejected. Not built. |
| counting in the apply loop while the backlog is full | Each such step would void the leader's plan, so an overload would stay on the slow path. Not built. |
| delaying the other site's pushes while it is full | They would time out, and the link would count as down. The response has a flag instead, and both leaders refuse deletes. |
| one range deletion for a fold | Pebble rebuilds a memtable's range fragments after each one. Not built. |

## Measured

`haystore-lab scale` with 200,000 volumes, 2 x 100 nodes, one member per site, tmpfs and no link delay. The builds alternate. The host took about 30% of the CPU time in the first two runs of the new build, 12 to 21% in
those of the old one, and 1% in the third of each. One run of the old build gave no figure.

| case | before, deletes/s | after | p99 after, third run |
|---|---|---|---|
| 180,000/s offered for 30 s, 14 cores | none; 19,200; 22,000 | 99,200; 109,500; 178,900 | 801 ms |
| cache of 20 MiB, 55,000/s for 15 s, 10 cores | 8,700; 10,400; 12,800 | 52,700; 51,600; 54,900 | 178 ms |
| the same at 100,000/s | 8,200; 9,800; 12,000 | 49,000; 65,200; 100,700 | 280 ms |

The third run committed all that was offered, so its limit is unknown. Counting kept up: the backlog was at most 5 MB at the end of each phase. No lease was late, the oldest was 8.4 s, and renewals had a p99 of at most 280 ms.
Counting and folding were not measured apart.

At 58,000/s the leader used 20 µs for each delete: 3.0 on Raft's goroutine (36 to 38 before), 3.8 to find the repeats, 0.7 to plan folds, and 3.2 in Pebble's compactions and flushes. At 179,000/s it used 35 µs.
The model's deletes fall on 8,000 volumes, so they share reads. Spread over 800,000 small volumes, with a cache of 48 MiB, each is a read of its own: at 30,000/s on three cores, the repeats took 10 µs and Raft's goroutine 3.9 (one run).
No run had a state that exceeded the page cache.

## Check

`TestUsageLagsHighAndEndsExactInAnyOrderOfDeletesCountsFoldsAndRecounts` interleaves deletes in both sites, reports, recounts, and plans that commit late or twice.
It caught four seeded bugs: a fold beyond the backlog, a recount that sees all tombstones, a stale count, and a missing record of an unsettled delete. It missed a stale fold, which has its own test.
