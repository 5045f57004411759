# Leases and tombstones in a store

## Problem

Every read checks a lease and a tombstone, on a store with 1,600 or more volumes and 50 million needles. The check must
take no lock, a renewal must cost nothing per unchanged volume, and no schedule of lost replies and pauses may let a
needle be served more than one lease (40 s) after its delete.

## Choices

**One expiry per session.** A volume points at its session's expiry from its first grant, so a renewal is one atomic
store. An abandoned session's expiry stops advancing, so each volume keeps its old lease during a failover and moves to
the new session page by page. The price is one more rule: a volume must be detached before it is unsubscribed, or a
paused reader that still holds it would inherit later grants without their tombstones.

**A session never continues past a failed step.** After a lost reply the member's cursors may be ahead of the store's.
At first any failure ended the session, because resubscribing with the store's own cursors needs no acknowledgement
protocol. That did not survive an overload at 10 million volumes, so a large store now repeats the step; see
[directory-scale.md](../directory/directory-scale.md). Cursors are kept per site, so a return from the other site's directory fetches
only what changed.

**A paged bitset instead of Roaring in memory.** Roaring cannot be read while it is updated, so it would need a lock on
the read path or a copy per update, and at 25% deleted its containers are plain bitmaps anyway. Pages of 4,096 atomic
bits are updated in place. With 25% deleted they take 0.137 bytes per needle, per-volume records included
(`TestTombstonesCostAboutOneBitPerNeedle`). Roaring in memory was not built or measured.

**Failover tries a majority, not every member.** Five silent members at 3 s each, then two silent ones in the other
site, would leave little of the 32 s between a renewal and the expiry. A directory with a quorum has a live member among
any three, so the store changes site after three failures. It also waits 4 s, because during an election all members
fail at once, and every store of the site would otherwise fetch all its tombstones over the link. To return, it opens
an empty local session every 20 s and keeps the remote one unless that is granted.

## Evidence

`simulation_test.go` runs the real state machine against two model directories: 3,000 seeds of five simulated minutes
(about 3 s) with lost requests and replies, duplicated requests, 3,535 repeated steps, pauses of up to two leases, member
restarts, silent sites, rebuilt directories, small pages, and volumes that come and go. It found no violation. Each
seeded bug fails within eight seeds:

| seeded bug | first seed | needle served after its delete |
|---|---|---|
| the lease counts from the reply | 1 | 47 s |
| the lease counts from the repeat of a step | 1 | 42 s |
| a partial reply counts as a grant | 0 | 45 s |
| a grant covers subscriptions that were not sent | 1 | 42 s |
| a session's cursor covers volumes that it has not granted | 1 | 52 s |
| a cursor is reused in another incarnation | 7 | 40.4 s |
| a released volume keeps its lease | 0 | 43 s |

The directory in the simulation is a model, and steps are atomic. It does not cover the real directory's sessions or
the order of the atomic loads in `CheckNeedle`.

One manual run on `haystore dev` (2 x 8 nodes) agreed with it. With all five members of site A's directory paused for
50 s, 957 of 957 reads there succeeded and no store refused one for lack of a lease; the stores were back on their own
directory within 26 s of its return. A holder that was paused across a delete for 50 s, and resumed while no directory
answered, refused its own copy. Eight deletes were visible in the other site after at most 0.17 s.

## Cost of a read

`BenchmarkCachedRead`, one hot needle, three runs on a busy 32-core EPYC VM, wall time per read, no allocations:

| | volume engine alone | with catalog, lease, tombstone and counters |
|---|---|---|
| 4 KiB, 1 core | 1.30-1.36 µs | 1.90-2.12 µs |
| 4 KiB, 8 cores | 0.37-0.41 µs | 0.50-0.51 µs |
| 150 KB, 1 core | 4.84-4.98 µs | 5.50-6.01 µs |
| 150 KB, 8 cores | 0.80-0.86 µs | 0.98-1.02 µs |

Most of the 0.7 µs is the clock: `CLOCK_BOOTTIME` is a real system call in Go, 0.49-0.64 µs here. `TryReadNeedle`
therefore reads it once, after the file read, which also covers a pause during that read. Go's monotonic clock would
be cheaper but stops during suspension. Calling the vDSO directly is the remaining gain, and was not tried.
