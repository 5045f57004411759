# Leader leases for lookups

## Problem

An S3 GET of 15 KB took 4.5 times the CPU time of a native read, and the target is 2. Each lookup passed a read barrier, which wakes all five members. That was 60% of their CPU time with 64 callers, and up to 90% with one.
[The manual](../../../docs/design/consensus.md#leader-leases) has the rules.

## Options

All but the chosen ones were argued, not built.

| question | chosen | rejected, and why |
|---|---|---|
| Which lease? | Grants in the heartbeats, on the clock that counts suspension | Raft's own counts ticks, which stop in a pause. With leases for followers, one paused follower would stall writes. |
| Who sets the duration? | The grantor, up to a constant 0.8 s | The leader: `election_timeout` may differ between members, and between two starts of one. |
| When does a restarted member's wait begin? | Once it has its reports. A new group does not wait. | At the start of the process: a clone may grant until then. |
| What does a transfer revoke? | The leases so far, by term and instant | All leases of the term: after an aborted transfer, lookups would stay slow until the next election. |
| How is it safe beside version 5? | Those members grant nothing, and leaders request nothing before the commit of version 6. | Only the former: a member could grant, and restart at once as version 5. |
| How does a gateway find the leader? | Followers name it. Lookups leave it after three lost hedges, and one probes it every 250 ms. | The member that answered last, as before: each lost hedge would move all lookups to a dearer member. |

The price: a restart of all members delays the table's first election by up to 0.8 s. A transfer to a member that started less than 0.8 s ago fails, which stops writes for an election timeout. One member now gets all lookups of a site.

## Figures

A cluster of 2 x 3 nodes, with closed-loop reads of random objects of 15 KB through all gateways of one site. CPU time is that of all processes, in µs for each read. The builds alternate, three runs each.

| on five cores of a quiet AMD EPYC | `6e95e61a` | this build without leases | with leases |
|---|---|---|---|
| 64 callers: S3 GET | 476, 486, 469 | 477, 438, 462 | 325, 285, 323 |
| native read | 111, 97, 97 | 101, 86, 102 | 93, 101, 103 |
| multiple | 4.3, 5.0, 4.8 | 4.7, 5.1, 4.5 | **3.5, 2.8, 3.1** |
| one caller: S3 GET | 2,082, 2,804, 2,272 | 2,063, 2,230, 2,318 | 577, 595, 623 |
| native read | 204, 226, 166 | 109, 204, 180 | 102, 201, 108 |

On three cores of a busy Xeon, the multiples with 64 callers were 5.2 to 5.6, 5.2 to 6.6, and 3.4 to 3.6.

| further change, in one run each on a busy machine | result |
|---|---|
| Decode the table's `Meta` once for each lookup, not twice | The leader took 51 µs instead of 61, while a native read took 8% less too. Kept. |
| Grow the stacks of the two goroutines of a call in one step | 3.2 times a native read instead of 3.3, which is within the noise. Dropped: every waiting call of a process would hold 16 KiB. |

**Leases alone miss the target.** Without the barrier, a profile on the Xeon with 64 callers had 61 µs in the leader: 12 for the two rows, 11 for `Meta`, 10 for growing stacks and 7 in system calls.
The gateway took 83 µs more than for a native read, of which the call was about 40 and the signature 15. A cache of buckets and of signing keys would save perhaps 15 µs.
There, twice a native read leaves about 60 µs for all of that, so it needs a cheaper codec and call, or no call. Batches of lookups were not built at first: a gateway gets 233 reads a second, so they seemed to help only a benchmark.

## Batches

The rejection of batches was wrong. A fleet's S3 mix saturated its one leader at 20,000 requests a second, and collapsed at 40,000, because each refusal was repeated at all ten members for 5 s.
A profile with 64 callers had 27% of the leader's time in growing stacks, and most of the rest in the call, the snapshot and `Meta`. A batch pays those once. Retries after an overload now take the hedges' tokens.

| `BenchmarkSmallS3Reads`, µs for each S3 GET (multiple of a native read) | runs |
|---|---|
| five cores of an AMD EPYC, without batches; the host disturbed the first two runs | 478 (2.93), 497 (2.86), 291 (2.85) |
| the same with batches, alternately | 292 (2.17), 290 (2.10), 193 (**2.01**) |
| three cores of a busy Xeon, with batches | 139 (2.37), 137 (2.38), 148 (2.50) |
| SeaweedFS 4.18 there, alternately, as one process with one copy (`BenchmarkSmallSeaweedFSReads`) | 335, 337, 318 |

So a GET takes 0.41 to 0.44 of the peer's CPU time, and narrowly misses twice a native read. A gateway with one lookup at a time gains nothing. The largest remaining part at the gateway is the signature, at 13% of its time.
The fleet's run was not repeated. A profile of writes had no function above a few percent that could go, so the feeds' cost of 11 to 23% stands.

## Tests

The simulation of `internal/consensus` checks every lease at every step, with clocks that differ by a tenth. Random schedules found two of the four seeded bugs. In 20,000, they found neither a restarted member nor a grantor that votes at once,
because a lease rarely rests on a bare quorum there. Schedules that first reduce it to one find each within five seeds. Eight further mutations of the source each fail a test; two of those tests were added for them.

The whole simulator did not find a lease that never expires in 12 seeds, probably because a stale leader rarely gets a lookup. The random schedules did find [an older bug](../../bugs/directory/old-disk-loses-entry-after-membership-change.md).
