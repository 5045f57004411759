# Tombstones in the directory

## Problem

A full volume has about 200,000 needles. With a quarter of them deleted, its Roaring bitmap is about 24 KB. The
directory has to take 20,000 deletes/s spread over all volumes, on the goroutine that also runs Raft, and tell each
store what is new since its cursor.

## Options

`BenchmarkDelete` in `internal/directory/state`: 1,000 such volumes on disk, 100 random needles per command. The
machine was busy with other work, so the times vary; the bytes are exact. Only `foldBits` differs between the rows.

| option | bytes written per delete | µs per delete, each run |
|---|---|---|
| rewrite the bitmap on every delete (`foldBits = 0`) | 23,711 | 311, 515, 206 |
| append a delta, fold 1 in 16 | 1,636 | 43, 29, 24 |
| append a delta, fold 1 in 64 | 460 | 21, 19, 13 |

Rewriting would need four to ten cores on one goroutine at 20,000/s. We chose 1 in 64. Its price is that reading a
volume's whole set merges 64 entries on average, which only subscriptions, lookups and the planner do.

Not built: a delta counter per volume to trigger the fold. It needs a point read per delete, which at 10 million
volumes misses the cache. A hash of the version decides instead, so a delete reads nothing. Two things follow:

- The state machine cannot tell a repeat, so it stores and forwards it again. That turned out to be needed anyway,
  since a repeat has to be confirmed by the other site.
- There is no count of deleted needles. The planner reads the bitmap when it examines a volume, at a bounded rate.

The fold is stored under the version of the last entry that it replaces, not under the new version. Otherwise every
fold would send 24 KB to subscribers that are current.

## What the full-site benchmark showed

- Profiled at 20,000 deletes/s, applying and committing took 31 s of CPU for 400,000 deletes on five members, or about
  15 µs per volume touched. The largest request, 131,072 needles, could thus block Raft for longer than an election
  timeout. It cannot be split, because the leader does not know which needles belong to one manifest. Requests that
  span more than 16,384 volumes are now throttled.
- Two of the first six runs died with a panic in Pebble's WAL rotation. It looked like a batch bug at first. A
  further run showed the process at its limit of 20,000 descriptors: it holds both ends of every connection, and each node's search
  for the leader leaves idle ones. A directory member needs a descriptor limit well above its connection count.
