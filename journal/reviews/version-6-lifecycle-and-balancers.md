# Lifecycle rules, TLS in the balancers, and moving a site

The runs had three cores of a machine with a load average of 100 to 250.

## Found

| finding | outcome |
|---|---|
| A rollback of both sites revived a removed rule. | [An accepted loss disables the rules.](../decisions/gateway/lifecycle-rules.md#after-a-loss-of-names) |
| `<Filter>logs/</Filter>` selected the whole bucket. | It gets `MalformedXML`. |
| A key that a source lists without `LastModified` expired at once. | The sweep looks it up. |
| Uploads in HTTP/2 were slow, TLS health checks took gateways out, and delayed handshakes bypassed HAProxy's retry budget. | [Fixed.](../decisions/gateway/balancer-tls.md#second-version-windows-health-checks-and-the-retry-budget) |
| The runbook for a move never removed the old table servers, which is refused for 3.5 s after their stop. | The runbook says both. |

## Lifecycle rules

| check | result |
|---|---|
| 14 seeds of the simulator's new kind `lifecycle`: alone; with cuts, power losses and pauses; with splits, clock steps and cut leaders; with trimming, rollbacks of a site and S3 PUTs; with restores. Each seed had 1 to 13 faults. | No wrong deletion, and no missing one. Both seeded bugs are found. |
| real processes: keys beside the prefix, `recover`, a bucket that is deleted and created again, a restore after the removal of a rule | as documented |
| real processes: a migration from `rclone serve s3` with old, new and rewritten keys, through its backfill and `source clear` | Only the old keys under the prefix expired. |
| a new rule in a full table | It empties the table. |

| `BenchmarkPutsUnderLifecycleRules`, 3 runs of 1,000 PUTs of 15 KB | CPU time of all processes for each, ms | median latency, ms |
|---|---|---|
| no rule | 6.9 to 7.4 | 28.2 to 30.0 |
| one rule | 7.1 to 8.2 | 28.7 to 30.2 |
| 1,000 rules | 7.0 to 8.1 | 29.5 to 30.2 |

The CPU time includes the idle processes' own. The medians differ by 0.5 and 0.9 ms, which is within the spread of the runs.

## Balancers and the move

Through both balancers with TLS and HTTP/2, 120 uploads around six cuts of the link all got 503, within 1.18 s. With fake gateways that go dark, a test of an image's failover took 0.66 to 0.77 s in all.
A move with 7 nodes, 3 table servers, 2 ranges and stripes failed none of 1,006 requests, and none of 450 pairs of an S3 PUT and GET. The new table servers ran from the start.

| changed test | second reading |
|---|---|
| `TestRunbookMoveSite` | It has every step of the test that it replaces. It only logged failed requests, and now requires none. In 1 of 14 runs with pauses it left the name table without a quorum, because it skipped the runbook's wait for that group, which it now has. `remove-member` now refuses a live member that this group or a range needs for its quorum (`TestMemberIsNotRemovedWhileTheTableNeedsItForAQuorum`). It counts the voters that are live in the directory, so that the table's elections cause no refusal. |
| HAProxy's client that disconnects | As strict: a FIN ends `io.Copy` without an error, which fails the test. |
| the injected cut and `IsWritable` | It only selects which goroutine writes. A cut that begins between that call and the write can still block the caller. |
| the flash test | It only adds a wait. |

## Not tried

- Timers of one-round-trip PUTs were only read: a delegated write plans them for the home site. Multipart uploads under faults were not tried.
- Goodput of real gateways in an overload through TLS balancers, `BenchmarkScreensInDarkSite` with TLS, and the first handshakes of requests to thousands of gateways.
- A move by `drain --rack`.
