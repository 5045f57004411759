# Storage and snapshots of the directory's Raft group

## Problem

The state is many gigabytes, so it cannot be a snapshot in Raft's memory. It must be applied atomically with the applied
index, replaced atomically by a snapshot, and readable throughout.

## Options

Only the chosen ones were built; the comparisons are argued, not measured.

| decision | chosen | alternative, and why not |
|---|---|---|
| databases | one Pebble database for log and state: its write-ahead log orders them, so only appends sync | two: less compaction of log entries, but a flush before each truncation and a two-step snapshot install |
| install | stage tables that delete their own key range, then one `Ingest` with Raft's records | `IngestAndExcise` frees space sooner but does not respect open Pebble snapshots; swapping directories makes every reader hold a lock |
| snapshot source | an iterator over the live state, opened when Raft asks | periodic checkpoints: disk space and I/O even when nobody lags |
| log reads | the retained log (64 MiB) is mirrored in memory | reading Pebble: Raft panics on a read error, and the simulation would need another implementation |
| apply | on the Raft goroutine, at most about 1 MiB of commands per batch | a second goroutine: the core would no longer be deterministic. The cost is that one command that takes a second to apply causes an election |
| transport | one RPC per peer in flight, carrying all that queued | a stream: fewer replies, but it needs its own timeout to notice a silent peer |

`TestSnapshotInstallIsAtomicAtEveryWrite` cuts the power before each file operation of an install and finds either the
old state and log or the new state.

## Measurements

`go test -bench . ./internal/consensus`: five members in one process, on one virtual disk of a 32-core VM that other
work had loaded to an average of 20 to 90. They show the order of magnitude only.

| | result |
|---|---|
| one proposal of 100 bytes at a time | 2.4, 3.0 and 3.4 ms |
| 256 proposers | 29,500, 23,900 and 13,800 per second |
| idle | 1.1% to 1.2% of a core per member |
| bootstrap until a leader | 0.26 s (mean of 3) |
| wiped member, 256 MiB of state at the default 64 MiB/s | 5.1 s (mean of 3); the slowest concurrent proposal took 194 ms |

States of several gigabytes have not been measured. An install ingests tables and does not rewrite them, but the
sender's iterator keeps obsolete tables on disk until the transfer ends.
