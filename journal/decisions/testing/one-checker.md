# One checker and one fault driver

## Problem

Two stacks checked the promises: `internal/history` with `TestRandomFaults`, and [the black-box audit](../../reviews/audit.md). Each had its own client,
content generator, checker, disk reader and fault driver. Expiry, batch deletes and idempotency keys went only into the first. CI never ran
the audit against a cluster, and its expected `Content-Security-Policy` was already out of date.

Neither was a superset. Only the audit checked the reply to an upload, 412 and 416, security headers, forged IDs, the listing, erasure and the parts
of large objects. Only the history checked expiry, reads that hang, surplus shards and parity.

## Decision

The audit's rules moved into `internal/history` and `test/harness`, so every process test and the simulator now apply its rules for replies.
Its faults became the profile `-faults.soak` of `TestRandomFaults`. The cost is that a mistake in the one checker has no second opinion.
Tests that make each rule fail, and the seeded bugs, stand in for that.

| option | outcome |
|---|---|
| the audit's requests in every load | Rejected: it would change the workload of every fault test, and the requests of every simulator seed. They are `Load.HasEdgeCases`. |
| the audit's faults in CI | Rejected: one fault lasts up to 70 s, and the final checks take minutes. |
| the benchmark's content generator for the checker | Rejected: its objects are windows into one shared pool, so a search of the disks for a deleted object's bytes would find those of live ones. |
| the checker's AES stream for the benchmark | Rejected without a measurement: the benchmark now generates no bytes at all while it runs. |

The audit also noted the recording machine's load beside each violation. That excused nothing, and was dropped.

## The race detector

The first `go test -race` of `internal/` and `client/` reported no data race, and failed in four packages on a machine with a load average above 100.

- `directory` and `consensus` ran 32 clusters at once in one instrumented process, and their Raft groups lost their leaders. Both pass with `-parallel 3`.
- `gateway/writer` crashed inside ThreadSanitizer. The runtime runs all timers of a `testing/synctest` bubble in one race context, which is the likely cause
  (go.dev/issue/78156). Of 8 runs on 32 threads, one crashed and one failed; all 8 on one thread passed. Packages that use `synctest` now run with `-cpu 1`.
- One test of `client` exceeded its stall timeout of 1 s.

`.ci/race` skips the recovery model and seven simulations, which took 38 to 175 s each.
