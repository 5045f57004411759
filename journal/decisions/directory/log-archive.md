# The log of a rejoining member

## Problem

A leader kept at most 1 GiB of log, in memory. At 64 MiB/s a snapshot of 420 GB takes 107 minutes, and peak writes fill that log sooner. The member then needed
another snapshot, for ever. A model's review showed that at a small scale: eight snapshots, and no vote.

## Options

| option | result |
|---|---|
| a larger log in memory | It moves the limit, and every member needs that memory. |
| a faster snapshot | Four times the rate moves the limit four times. Taken, but not enough alone. |
| leave the entries under their keys, and read them from disk | Each start loads the whole log, and version 3 refuses entries before the truncation point. |
| **copy the needed entries to an archive in the same database** | Chosen. Only a leader with a lagging member writes them twice. A start deletes the archive, so it needs no recovery and no format version. |

The log in memory now stays at `log_size`. The archive is bounded by the free space, because a full disk ends the leader.
`TestWipedMemberNeedsOneSnapshotUnderHeavyWrites` fails without the archive.

The review also found that installed tables land in level 0, where a lookup read 599 KB of filters instead of 5 KB. An ingestion with an excision would put them in the last level,
but it removes keys from open snapshots, so a running read could miss a row. The tables are staged without filters instead (8 KB in the review), and Pebble may keep 10,000 of them open.
Those two changes were not measured again.
