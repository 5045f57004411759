# Audits that ask the stores

## Problem

With three of eight nodes wiped, the status said "safe" and the audit succeeded. Both counted a shard unless the detector had declared
its node down, and in a mass failure no node goes down. They also passed in the seconds after a disk swap, and for a node that sent
heartbeats but accepted no connection. The runbooks took that as permission to wipe the next disk.

## Options

| evidence | verdict |
|---|---|
| a recent heartbeat | says nothing about the address that readers use, or about the files |
| a full inventory from each store | 22 million reports for each status at 10 million volumes; not built |
| a digest for each disk, which the leader caches until the disk's records change | built first; the first audit of a term scans every record |
| a sum of hashes in each disk's record, and a digest only for a disk that differs | chosen; it needs no cache, and a new leader pays nothing |

## Measurements

`haystore-scale` with 1,500 nodes and 10 million volumes, on an overloaded machine; one run each.

| design | first audit |
|---|---|
| cached digests | 20.7 s |
| sums in the records | 7.5 s |
| the same, without stale shortfalls in the scheduler | 0.3 s |

Wrong guess: that the digests were the whole cost. Timers at 2 million volumes showed 0.3 s for all calls, and the rest in reading
volumes that the scheduler still listed as short after the site's start; [label-clashes.md](label-clashes.md) has the cause. That cost
remains after any large outage. The status then says "unknown" rather than "safe" until the scheduler has caught up.

## What it does not prove

A store checks that each file exists and has its size, but reads no needle. Silent damage is still found by reads and by scrubbing.
