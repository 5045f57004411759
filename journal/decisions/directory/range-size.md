# The size of a name range

## Problem

40 billion names are 6.6 TB, to be split into ranges. The plan assumed 100 GB for each and 7 minutes for a move, but no group had been measured beyond a million rows.

## Method

```sh
TMPDIR=DISK go test ./internal/consensus -run '^$' -bench NameRange -benchtime 1x -timeout 1h -range-rows 100000000 -range-phase 15s
```

One member with the table's state machine, Raft and Pebble, and without calls or a peer. Eight ninths of the rows are ingested, and the rest committed in random order, so the upper levels are as after real writes.
Its memory is the block cache of 512 MiB: the benchmark empties the page cache every second. Loads are closed-loop, and each lookup and page is checked.
These are single runs on three cores of a busy machine. Its virtual disk answered in about 60 µs, so the host probably cached it.

| rows | 1 million | 10 million | 100 million |
|---|---|---|---|
| size; as a multiple of the cache | 0.22 GB; 0.4 | 1.8 GB; 3.3 | 16.6 GB; 31 |
| uniform lookups, one caller: p50; p99 in µs | 13; 98 | 69; 196 | 73; 209 |
| uniform lookups, 32 callers: a second; CPU µs | 173,000; 14 | 42,000; 39 | 28,900; 47 |
| lookups with popularity inverse to rank: a second; CPU µs | 248,000; 12 | 80,000; 22 | 78,000; 25 |
| a page of 1,000 names: CPU ms | 1.8 | 2.3 | 1.9 |
| random writes for 90 s, 256 callers: a second; CPU µs | 20,100; 105 | 11,600; 147 | 11,700; 171 |
| their p99; maximum in ms | 37; 239 | 74; 726 | 92; 2,231 |
| for each write: bytes to disk; µs of compaction | 5,100; 48 | 4,000; 85 | 4,100; 139 |
| afterwards: compaction debt in MB; read amplification | 214; 5 | 415; 11 | 1,318; 21 |
| checkpoint; its opening; dropping half of it, in s | 0.03; 0.33; 0.01 | 0.05; 2.3; 0.01 | 0.05; 2.8; 0.01 |
| snapshot, encoded and staged: s; GB of stream | 5.4; 0.7 | 23; 2.6 | 170; 23.5 |

The snapshot has no network, and its tables are not ingested. These runs did not flush before the checkpoint. With a flush of 0.05 s, a checkpoint of 10 million rows opened in 0.44 s, after 18 s of writes instead of 90.

## Decision

**Ranges should split at 32 GiB,** which is 200 million names, and twice the largest size measured.

- Once a range exceeds its memory, ten times the rows cost 20% more CPU time for a lookup, 16% more for a write, and nothing for a page. So requests do not limit the size.
- The snapshot does. It moves 98 MB of stored data a second, limited by about one core and not by `snapshot_rate`. A group lacks a member for that long after a failure.

| size | a move | ranges at three quarters full: 40 billion names; 2 trillion | replicas on each of 4,100 servers, with 2 trillion |
|---|---|---|---|
| 16 GiB | 3 minutes | 515; 26,000 | 31 |
| **32 GiB** | 6 minutes | 260; 13,000 | 16 |
| 100 GB | 17 minutes | 89; 4,400 | 5 |

Two trillion names need a larger size, or a shared cache and merged heartbeats. Sending Pebble's tables as they are should allow the larger size.

## Wrong guesses and open points

- A move takes 2.5 times as long as planned.
- A row of 166 bytes writes 4 KB, with its log entry, receipt and outbox entry.
- The write rate at 100 million rows is not sustainable on three cores, because compactions fell behind. One write took 2.2 s, which exceeds the election timeout. The cause was not found; other programs shared the disk.
- A split must flush before its checkpoint, or open the child outside its write fence.
