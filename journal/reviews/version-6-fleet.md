# Read budgets, shared connections and the removal of old versions

A model that wrote none of this code tested it, on three cores of a machine with a load of 50 to 190.

## Found and fixed

- Reads waited 4 to 5 s for a failover token where the release took at most 1.2 s: see [read-policy](../decisions/gateway/read-policy.md). No read failed.
- A store reported a bad needle for each cancelled read that missed its memory, and queued a verification. Hedges are now cancelled, and handlers see that.

## Tried without a finding

| what | how much |
|---|---|
| Recorded requests under kills, pauses, restarts, one-way cuts, and killed or paused sites | 100,602 requests and 28 faults or operations, with no wrong answer or loss. The checker's 407 refused uploads were not each examined; the samples are the new `410`. |
| The simulator with kills, pauses, partitions, dark sites, resets and hung disks | 24 seeds, 303 faults. It finds both new seeded bugs of the shared connection at the first seed, as jobs that never end. |
| A paused node, a paused or killed rack, and a paused leader and rack, at 200 to 400 requests/s | 8 runs of each build, no failure. The slowest image read took 33 to 187 ms, and 68 to 286 ms in the release. |
| The rolling upgrade from version 5, the upgrade from version 4, a new certificate authority | one run each |
| Rights of a call in the reverse direction | By reading: the caller is the identity of the verified certificate, and each call passes the checks of role, generation and refusal. Only equal identities adopt a connection. |
| Reads of parity beside purges | 4,400 purges beside four readers, 400 of them under the race detector. The test missed a seeded bug, so it was not kept. |
| Flags of needles; code for old data | The numbers equal the old formulas. The removed checks only chose what to write, and applying a command still depends on its version. |
| `.ci/run` with stubs for its programs | It passes every package to `go test` once, and exits with 1 for each of nine injected failures, on 3 and 32 cores. |

Mutations failed `TestBothEndsSendLargeRepliesAtOnce` (by a timeout) and `TestNodesOfTwoSitesShareNoConnection`. `TestOnlyBulkDataWithinASiteCanBePlaintext` had stopped checking a plain call, and does so again.
`TestOldLogHidesNoValueBeforeTheRefill` covers the mechanism of the removed test of an undetected old register log.

## Leads

- With a paused leader and rack, uploads waited over 5 s in 2 of 5 runs of each build. In the examined run, gateways of the other site waited for a relay.
- During a one-way cut, reads of one large object got `503` with "a part of the object has a tombstone, but its manifest has none".
- `Shard.PatchRange` verifies parity before it takes `writeMutex`, as in the release. A purge in between would be overwritten. Whether the two can overlap was not examined.
- Most tests of the planner set `PurgesOnlyByRewrite`, which production never does.
- The erase deadline of the aged benchmark grew from 1.25 to 7.5 scaled days, and its tests followed. They no longer tie the deadline to the fleet's rate of maintenance, so its figures are not comparable with earlier ones.

Not tried: an overload of real processes, a machine that restarts without closing its connections, and a substitution with shared connections outside the simulator.
