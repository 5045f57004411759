# Black-box audit of the promises

A model that had written none of the store wrote `test/audit` from the promises and `docs/`, and ran it. No human has
reviewed the result. The same model wrote the fixes of findings 1 to 9, except the one for finding 2. Another model,
which wrote no product code, extended the audit and ran [the second round](#second-round). A third, which wrote no code, ran
[the third](#third-round).

## Promises and how each is checked

| promise | check |
|---|---|
| P1: durable on two machines in each site | At the end the data files are read directly: every live object is in two replicas or a six-node stripe in each site, and `haystore verify` passes. |
| P1: survives a site plus a machine | One site and one more node are killed, or their stores wiped. No read may fail meanwhile, and the survivors must serve every object. |
| P2: identical bytes or a retryable error | Each body's SHA-256 is compared with bytes regenerated from the upload's seed. A broken body must be a right prefix. Only 503, 429 and broken connections count as retryable. |
| P2: 404 only if deleted or never issued | A 404 needs an earlier delete. An ID with one character changed must never be served or deleted. |
| P3: gone within 60 s, for good | Age plus the response's `max-age` may not exceed 60 s, for 200, 206, 304, 412 and 416. Reads of deleted objects are queued at each paused gateway, and sent to each restarted one. |
| P4: refused within 2 s, reads go on | During a cut in either or both directions no write succeeds or waits over 2 s. If the cut is the only fault, no read fails. |
| IDs are unique, URL-safe and short; `Location`, `ETag`, size | each 201; the ETag is recomputed |
| ranges, conditions, HEAD, extensions, media types, security headers | one expected answer for each read, computed from RFC 9110 and `docs/reference/api.md` |
| errors have `Retry-After`, `no-store` and JSON | each 503 and 429 |
| a repeated delete gives 204; its gateway answers 404 at once | sent after deletes |
| a node or member with an old or empty disk catches up; redundancy returns by itself | After each round, within 4 minutes: all processes ready, all members voting, `admin audit` and `admin scrub` pass. No process may exit by itself. |
| deleted bytes leave the disks; failed jobs leave no files | the data files are searched for the first 16 bytes of each deleted object |
| `admin list` has every live object and no deleted one, and its unknown IDs can be deleted | before the final reads (runs 4 and 5) |
| a spliced body stays intact while the record cache wraps (second round) | Caches are 64 MiB. Half of the uploads of 128 KiB or more are read back at their gateway by a client that waits up to 80 s between header and body. |
| a tombstone file that is old, damaged or from another disk only costs a fetch (second round) | In each mixed round a node restarts with such a file, from either site. P2 and P3 then apply as always. |
| a cloned disk does no harm (second round) | One round in ten starts a node on an old copy of another. In half of them the original is dead for 20 s. |
| a gateway deletes the copies that got no ID, even after a restart (second round) | Each unknown ID in `admin list` needs an upload of that size and time whose answer was lost, or whose gateway was killed within 1 s or lost its data within 2 minutes. |
| curl, Chromium, ffmpeg, nginx, the examples, HTTPS, CORS, signed URLs, unusual HTTP, a static install | `test/interfaces` |

Only the [separate machines](#separate-machines) lose power, so a missing `fdatasync` would pass `audit run`. Not checked
here: splicing off loopback, HTTPS under faults, most partitions within a site, clock steps, slow disks, the loss of a whole directory, objects above 36 MiB, digests, `locations`, and every speed or memory
figure.

## Method

`haystore dev` runs 2 x 8 nodes with 4 MiB volumes, conversion after 10 s, repair after 11 s and the default leases.
Open-loop clients send 25 uploads and about 250 reads a second to all gateways, and deletes keep 2,000 objects alive.
Five rounds in ten overlap kills, SIGTERMs, pauses of up to 70 s and link cuts, while up to three stores and one member
per site lose data. The others are a long cut, a dark site, a wiped site, a clone, and a kill of every process. Faults were
active for most of the time; a round starts as soon as the previous one has recovered.

The checker's unit tests show it failing on each kind of violation. A binary with three seeded bugs (acknowledge after
one site, leases that never expire, short seals) gave P4, P3 and P1 violations within 100 s of faults.

The 32-core machine was shared, with a load average mostly between 100 and 700. The recorder therefore samples its own wakeup delay,
and counts violations during a stall of over a second separately. They still fail the run.

## Runs of the first round

Run 1 was meant to last an hour and stopped at finding 2. The runs add up to 79 minutes of faults, partly in parallel;
**no single run lasted an hour.** None gave a wrong byte, a false 404, a lost object, a late delete or an acknowledgement
during a cut. Run 5 has all the fixes below.

| run and seed | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| commit | `6216fe2` | `d1bcec8` | `16f3927` | `bc220cf` | `671e7ed` |
| minutes of faults | 14 | 7 | 38 | 5 | 15 |
| uploads acknowledged | 16,930 | 6,649 | 42,491 | 5,273 | 17,963 |
| deletes acknowledged | 16,172 | 5,052 | 43,934 | 3,493 | 17,310 |
| reads answered | 247,730 | 111,727 | 616,852 | 82,282 | 256,195 |
| reads refused or broken | 13,213 | 7,619 | 42,889 | 6,183 | 11,698 |
| reads over 60 s after a delete | 56,611 | 21,373 | 157,396 | 12,377 | 59,428 |
| reads that had to succeed | 9,414 | 6,384 | 34,735 | 4,106 | 18,263 |
| writes during a cut | 3,520 | 2,210 | 13,015 | 1,293 | 4,735 |
| faults | 94 | 71 | 257 | 45 | 100 |
| repairs, conversions, compactions | not counted | not counted | 9,162, 3,872, 9,389 | 415, 496, 788 | 2,922, 1,636, 3,385 |
| longest visibility after a delete | 1.0 s | 6.5 s | 14.4 s | 0.2 s | 5.0 s |
| longest wait of a write during a cut | 19.1 s | 1.19 s | 1.25 s | 1.18 s | 1.18 s |
| worst load average, wakeup delay | 528, 29 s | 229, 0.8 s | 866, 0.2 s | 452, 0.1 s | 866, 0.1 s |
| findings | 1, 2, 3 | 4 | 4 | none | none |

Most refused or broken reads were sent to a dead gateway. Run 1 did not read the disks.

## Findings

1. **A paused gateway answered 408** (run 1, four reads). After a stall longer than a timeout, it blamed clients whose
   requests were waiting in its sockets, and clients do not retry 408. It now looks for waiting input first, and does
   not charge its own pause to an upload. Test: `TestPausedGatewayDoesNotTimeOutItsClients`, which got 408 before the fix.
2. **A volume stayed "unreadable" for good** (run 1, which ended there). Every process was killed between its
   allocation and the creation of its files, so no original could testify. It held no object. A power-loss test had
   found the same, and `6607f2c` seals such a volume empty ([power-loss.md](../measurements/power-loss.md)). By that code, the false alarm remains if one
   of the four disks is also replaced; no run showed it.
3. **Deadlines were missed while the machine was out of memory** (run 1: 99 refused reads, 8 late refusals). Other work
   stalled the whole machine from 07:56:58 to 07:59:32, the recorder for up to 29 s at a time, and leases expired.
   104 of the requests overlapped a stall, and the other three ended within 0.7 s of the last. No answer was wrong.
   Nothing was changed.
4. **Deleted bytes outlived `erase_deadline`** (7 of 4,598 deleted objects in run 2, and 4 in run 3). **Not fixed.**
   Each remained in another volume than its ID names, as the
   losing duplicate of a hedged upload. The loser's tombstone waits in the gateway's memory, and run 2's three
   gateways were killed or wiped within 15 s, two of them while their directory had no majority. Options:
   - Commit the tombstone before the acknowledgement: puts the directory on the upload path exactly when stores are slow.
   - Keep the queue on disk: would have covered one of those three, since the others lost the disk.
   - Match duplicates by upload time, size and checksum: two real uploads can be equal, so this could delete a live object.
   - Name the twin in the needle or the ID: complete, but a change of format.

   `docs/use/guarantees.md` now states the exception and the remedy, which is to delete the unknown IDs in `admin list`.
   The audit applies that remedy from run 4 on, and then still requires that no deleted byte remains. That is a weaker
   promise than the one that run 2 checked. The queue has since been [kept on disk](../decisions/gateway/orphans.md), and the audit bounds the unknown IDs.
5. **That remedy could destroy a live object** (found by reading, while diagnosing 4; never seen in a run). A losing
   duplicate of a *manifest* names the winner's parts, so deleting it deleted them. Its tombstone now commits before the
   acknowledgement, or the upload fails. Test: `TestLosingManifestHasATombstoneBeforeTheAcknowledgement`.
6. **HTTPS cut off slow clients.** A 12 MiB download at 12, 30 or 60 KB/s was reset after 21 to 27 s, although the
   documented minimum is 4 KiB/s. The kernel reports a socket writable only when a third of its buffer has drained, and
   a TLS write cannot be retried to see smaller progress. Pacing now sits below TLS. Test:
   `TestSlowDownloadGoesOnAndStalledOneEnds`. On loopback, 6 KB/s is still reset, also over plain HTTP, presumably
   because the receive window opens in steps that take over 20 s to read.
7. **A clip opened in a Chromium tab did not play.** `Content-Security-Policy: sandbox` gives the player page no origin,
   so CORS blocked its own request. Audio and video now get `sandbox allow-same-origin`, which still forbids scripts.
8. **DELETE ignored `If-Match` and `If-None-Match`.** It now answers 412.
9. **With a C compiler present, `go install` uses cgo,** through `net`, Pebble's allocator and its zstd. A module cannot
   turn cgo off, and forcing `-static` would break the link where libc.a is missing. The README's command and the
   process tests now set `CGO_ENABLED=0`; before, those tests ran a different Pebble from the static binary's.

## The first round's last code

Eight runs of 8 minutes each (seeds 10 to 17), on idle machines at commit `96776a4`, acknowledged 66,265 uploads and found
no violation. A deleted object stayed visible for at most 13.8 s in the five runs whose figure was read. One change followed:
a repeated report of a retired copy no longer postpones its removal order.

## Second round

The store had gained spliced bodies, tombstone files, pushed tombstones, an orphan file, and new hedging, admission and
pacing. The table at the top marks the four new checks. The runs in the table below each had an 8-core virtual machine.

### The new checks can fail

| seeded bug | result |
|---|---|
| the record cache overwrites pages that sockets still reference | one "P2 wrong data" in 4 minutes; long delays were then made about three times as frequent |
| the writer never discards losing copies | 360 unexplained orphans, and two deleted large objects still on disk |
| a store loads its tombstone file's cursor but not its tombstones | 209 P3 violations in a run of 2 minutes |

No seeded bug was aimed at the clone round.

### Runs

| | unbroken | before the last fixes | separate machines | last code | separate machines |
|---|---|---|---|---|---|
| commit | `bfb53d1` | `29a821b` | `29a821b` | `58744a7` | `58744a7` |
| seeds | 24 | 50 to 55 | 33 | 60 to 66 | 34 |
| minutes | 62 | 6 x 15 | 15 | 7 x 9 | 7.5 |
| faults, apart from those of the next section | 496 | 775 | 107 | not counted | 37 |
| uploads acknowledged | 70,762 | 97,566 | 15,935 | 69,837 | 7,486 |
| reads over 60 s after a delete | 280,506 | 345,695 | 21,672 | not counted | 8,230 |
| reads that had to succeed | 57,882 | 112,211 | 40,757 | not counted | 28,219 |
| delayed bodies | 12,371 | 17,280 | 2,799 | not counted | 1,364 |
| writes during a cut | 25,532 | 33,795 | 4,623 | 20,388 | 3,166 |
| longest visibility after a delete | 18.3 s | 16.5 s | 2.1 s | 15.3 s | 4.8 s |
| longest wait of a write during a cut | 1.81 s | 1.88 s | 1.14 s | 1.23 s | 1.08 s |
| violations | none | none | none | none | none |

In the unbroken run the stores finished 11,802 replica builds, 23,398 stripe builds and 16,635 fragment rebuilds, and 36
unknown IDs remained, all explained. Seed 54 had `memory_limit=256MiB`. **No single run on the last code lasted an hour.**
Runs of 4 to 12 minutes on seven commits in between gave findings 10 to 12 and nothing else.

- **`TestRandomFaults`** with `-faults.duration 1h` (`d5bb059`, seed 101) was stopped after 92 minutes, without a failure,
  at 80 of its 180 epochs and 60,017 uploads, so it never made its final reads. The flag does not count the waits for
  redundancy. With `4m` on `29a821b` (seed 102) it passed.
- **Old data.** `404d699` took 6,814 uploads with deletes, conversion and compaction, and all its processes were killed
  under load. `29a821b` then gave the right answer for every ID from both sites, took more load, and passed
  `admin scrub`, `admin audit` and `verify`.

### Separate machines

2 x 8 nodes and 2 x 5 members ran on one-core virtual machines with a 20 ms link and the audit's small volumes. They were
set up from `haystore init`, without systemd. One further machine ran `audit load`. A power loss discarded unsynced writes.

- Without other faults: a cut in both directions, one in each direction, and a site and a machine of the other without
  power for over 40 s. No read at a surviving gateway was allowed to fail.
- Every process killed within 70 ms, followed by power loss on all 26 machines.
- Beside random kills and pauses: four short cuts, and power loss on one site's nodes and on a whole site. On `29a821b`
  also power loss on single machines, on one directory and on both sites, and a node cut off from both directories for 75 s.

A cut's window runs from the time at which it was in force to the time at which its repair began. `audit sweep` then read
every object from both sites, and `admin scrub` repaired nothing. The disks were not read directly. A further run, on
`bbc748a`, cut the link four times while one gateway was offered 16,000 requests/s, about twice its goodput, and another
shared its core with 12 busy loops: no write waited over 0.92 s.

### Findings

10. **A one-way cut could miss P4's 2 s.** A random run had a delete that waited 1.97 s, where 1.2 s is usual. A remote
    node had resumed from a pause 0.75 s into the cut. `remotesite.Monitor` took any reply for a round trip at the time
    of its arrival, although it proves the outward direction only for the time of the request. To reproduce it under
    `audit load` at site b: pause four of site a's nodes, run `dev link cut --from b` 0.5 s later, and resume them 1 s
    after that. In six such cuts on `29a821b`, 24 writes waited over 2 s, at most 2.21 s. `58744a7` counts a reply's
    latency beyond 0.4 s as silence (`TestLateReplyDoesNotRestartTheTimeout`). The same six cuts then gave 1.67 s.
    **The price is false "link is down" verdicts under overload:** 6, 5 and 4 in `BenchmarkOverload/link`, against 0 and 1
    with the earlier monitor on the same machine afterwards, and 0, 0 and 2 in `BenchmarkOverload/cpu`.
11. **A few slow reads held background work at about 1 MB/s.** Recovery after a round, which includes a full scrub,
    rose from a usual 5 to 23 s to 2 or 3 minutes between `8aa9783` and `bbc748a`. At under 100 operations a second, one
    read above 10 ms exceeded `maxStalledShare`, and the disk was taken for a rate-limited one. The same seed on five machines:

    | slow reads that are tolerated | recovery under load, s |
    |---|---|
    | none (`33a76f5`) | 5, 109, 146, 76 |
    | 3 (two machines) | 5 to 134, and 5 to 94 |
    | 10 | 6 to 9 |
    | any number | 5 to 14 |

    `29a821b` tolerates 10. In its runs 6 of 92 recoveries still took 60 to 87 s.

    A later look, on a shared and overloaded machine, timed the phases of a recovery apart. In all 25 rounds (seeds 50
    and 51), `admin audit` passed 4 to 5 s after the faults, of which 4 s are a fixed sleep. The rest, up to 2 minutes, was the audit's own
    `admin scrub --all` under load. The slow scrubs ran at a mean share of 5 to 8% of the disk's time, near the scheduler's
    minimum, and the fast ones at 10 to 13%. The rate-limit spacing was a wrong guess: it was active on one of 51 disk
    scrubs. Giving a requested scrub the priority of conversions took two slow rounds from 63 and 89 s to 48 and 62 s,
    and three fast ones from 13, 6 and 6 s to 17, 15 and 7 s, in one pair of runs. It was not adopted. The original 92 rounds
    were not timed by phase.
12. **The checker was wrong twice.** It reported the two trial uploads of `haystore dev` as orphans, and now skips what
    precedes the load. And it reported the reset of a delayed 27 MB download, for which the gateway had logged "needle is
    deleted". It now accepts a reset, but no refusal, of an object above 16 MiB whose delete has been sent.
    A review found both exemptions too wide. The first also covered the load's first second and any time that did not parse,
    and is now the set of IDs listed before the load. A reset now has to precede the range's last 4 MiB segment, or follow a
    stall with over 64 KiB to send, and the client's own timeout never counts as one.

## Third round

Commit `1be763b`, on one 32-core machine. Sealing, the link monitor and allocation had changed since the second round.

| new promise | check |
|---|---|
| one intact original of an open volume is enough, even while it is unreachable | `TestOneIntactOriginalLosesNothing` and `TestRolledBackOriginalsDoNotSealAnOpenVolume` passed. Random faults hardly ever roll back three originals of one volume. |
| a volume without a final length is read and repaired | `TestDeadMachineAfterRestartOfEveryProcess` passed; finding 14 shows it under random faults |
| a saturated gateway notices a cut within 1.5 s, and overload does not pass for a cut | `BenchmarkCutDuringOverload`, below |
| a burst of allocations leaves the directories available | only `TestBurstOfAllocationsOpensFewConnectionsAcrossTheLink`, which passed; the audit has 16 gateways |
| a member with a full disk exits and loses nothing | only `TestFullDiskEndsTheProcessAndLosesNothing`, which passed; no random fault fills a member's disk |

### Runs

`audit run` with seeds 70 to 73, side by side for 20 minutes each at a load average of up to 54, found no violation.

| faults | uploads acknowledged | reads over 60 s after a delete | reads that had to succeed | writes during a cut | longest wait of one | longest visibility after a delete |
|---|---|---|---|---|---|---|
| 482 | 96,332 | 330,598 | 81,915 | 29,255 | 1.18 s | 5.6 s |

Seeds 70 and 71 refused 3,840 uploads as `unavailable`. Each burst of them followed a fault that took a directory's majority.

`TestRandomFaults` with `-faults.duration 4m`, side by side, passed with seeds 110, 111 and 113 (29,171 uploads). **Seed 112 failed** in
its last epoch (finding 13), after 10,257 uploads and without a wrong answer, and so made no final reads. It was not rerun.

`BenchmarkCutDuringOverload` ran once on the idle machine, with `-load.peak 2400`. No upload was acknowledged, none of 384 was refused
late, and there was no false alarm.

| | both directions | one direction | closed loop |
|---|---|---|---|
| slowest verdict | 1.37 s | 1.28 s | 1.31 s |
| slowest response | 1.82 s | 1.36 s | 1.54 s |

Its assertion (`527d55e`) requires exactly one verdict from each gateway after the cut. That is stricter than before `9501b38`, when only the
total counted. But the load now continues for 5 s after the cut instead of 10, and late refusals and false alarms are reported, not asserted.

### The records of the scaling runs

A separate script recomputed the [fault runs on separate machines](../measurements/past-scaling-runs.md#faults) from their raw records, with the windows
untrimmed. A wait is a request's whole duration, for writes sent from 5 s before a window until 1 s after it.

| nodes, and cores per machine | 2 x 8, 2 | 2 x 32, 2 | 2 x 100, 2 | 2 x 32, 4 | 2 x 500, 2 |
|---|---|---|---|---|---|
| acknowledged uploads | 1,352 | 5,301 | 16,093 | 5,297 | 16,194 |
| longest wait of a write, link cut | 1.07 s | 1.22 s | 1.36 s | 1.30 s | 1.53 s |
| the same, dark site | **3.21 s** | 1.50 s | **3.19 s** | 1.23 s | 1.15 s |
| writes that waited over 2 s | **3** | 0 | **3** | 0 | 0 |
| gateways that got a write during the link cut | 12 of 16 | 60 of 64 | 184 of 200 | 60 of 64 | 918 of 1,000 |
| failed reads, link cut | 0 | 0 | 0 | 0 | 0 |
| failed reads, dark site; all 503 | **16** at 1 gateway | **38** at 3 | **322** at 16 | 0 | 0 |

No run had a write acknowledged within a cut, a 404 before a delete, a wrong body or an object served over 0.16 s after its delete.
The windows and the exemption of the dark site's gateways hid no violation. The runs leave three things unchecked:

- The recorders' load skips 4 machines (16 of 200), whose gateways only the final sweep reads.
- No cut outlasted a lease.
- The disks were not read, so nothing shows two copies in each site.

### Findings

13. **A removed parity fragment stalls its disk's scrubbing for twice `repair_timeout`.** In seed 112, one store's scrub cursor stood
    still for the last 134 s, so flipped bits outlasted the test's 2 minutes. The scrub had just verified a parity fragment of a volume
    whose last object had been deleted 2 s before, and the fragment was removed. `patchParity` turns `volume.ErrClosed` from
    `LoadStripeIndexes` into `rpc.ErrNotHeld`, which `repairCopy` retries, for 238 s by default. No stack was taken in the run, but a unit
    test that removes a damaged fragment between `Verify` and `repairCopy` reproduces the stall: 7.96 s for parity with a timeout of 4 s,
    and 8 ms for data. No answer is wrong. It now returns `ErrClosed` unchanged, which ends the repair in 7 ms. Seed 112 passed with that.
14. **One volume was never sealed** (seed 71), although every node was up. Two of its originals were wiped within 5 s and the other two
    restarted, which is the [known limit](../decisions/store/seal-quorum.md#what-remains). It kept two replicas in each site, but its deleted needle stayed
    on disk. The audit does not know the bytes of an unacknowledged upload, and this was one; an acknowledged one would have failed the run.

## Fourth round

A model that wrote none of the store ran commit `4cf8794` on separate machines.

The run used 2 x 7 virtual machines with 2 cores, and a 60 ms link with 0.1% or 1% loss under CUBIC. Volumes had 32 MiB
and were converted after 20 s. Four nodes per site got `flash_disks` at the upgrade. One machine recorded with `--rate 400`, and `--rate 80` through HAProxy.

| phase | uploads acknowledged | result |
|---|---|---|
| 130 s: `973e8bc` fills the cluster, which is then [upgraded](../../CHANGELOG.md#from-cluster-versions-1-to-4) | 9,509 | no violation, except the old build's `Content-Security-Policy` for one video type |
| 370 s, with expiring, repeated and resumed uploads: power loss of two single machines, a site, and twice all servers; a pause; link cuts of 50 s and, one way, 12 s; a lost machine | 23,135 | no violation, with `--partition` and `--availability` for the cuts and the dark site |
| the same faults through `deploy/haproxy.cfg` | 4,769 | no violation of P1 to P3. **8 writes in flight at a crash got no reply in 100 s.** HAProxy's own 503 has no `Retry-After`. |
| every object read from each site, then from one site without the other and one of its machines | | no violation; `admin audit --wait` had passed 14 s after `remove-node` |

The checker rejected four altered records and a false `--partition`. The run did not cover overload, clock steps, corrupt or old disks,
real hard disks, an MTU of 1,500 bytes or a rollback, and did not read the disks directly.

Each of three final passes over the 37,413 objects served 21,977 and answered 404 for 15,436, with no retry. All 3,374 acknowledged repeats of an
idempotency key returned the first ID. The checker found an altered digest, a false 404, and a 200 after a delete and after an expiry.

15. **The merged history has 7,241 reports, none about a reply that the new build gave directly.** In 2,806, `973e8bc` sent `sandbox` without
    `allow-same-origin` for `video/mp4` with a list of codecs, and nothing else differed. 4,434 are HAProxy's own 503 page. One is a read 9 ms after a delete,
    for which the checker took HAProxy for a single gateway.
16. **HAProxy held 8 writes until the client's timeout of 100 s.** Each was in flight when machines lost power or were destroyed. The likely cause is that the
    `writes` backend has `timeout server 2m` and no TCP keepalive. No fix was tried.
17. **The leaders logged 1,238 failed removals** with "fenced, but its last write has not returned", also without faults, and nearly always once for a
    volume. `flash_free_share` was 1. In the one case that was traced, the gateway still had its append stream. No job or backlog remained at the end.

## Fifth round

A model that wrote none of the store ran commit `ea19581` on separate machines, and made the fixes below. [testing.md](../../docs/develop/testing.md#on-separate-machines) has the method
and the result. The two gateways and the site were cut off before they lost power, so that no peer got a reset. Site a had a `flash_free_share` of 1, and both had a `trash_retention` of 20 s and a `repair_grace` of 30 s.

The history has 460,806 events. Each of three final passes served 18,154 objects and answered 404 for 12,355. `admin scrub` repaired nothing, and `admin list` had every live
object and no deleted one. The checker found an altered digest, a false 404, a late read of a deleted clip and a false partition. A separate program on the recorder's client made the 29 popular
objects, of 0.3 to 18 MiB: it read each through all 14 gateways four times a second for 15 s, mostly in ranges, deleted it, and read on for 75 s.

18. **A node with under 256 MiB of memory per disk did not start.** The rehearsal's nodes had 512 MiB, and exited when the upgrade gave them a third disk. The default of
    `max_pending_read_bytes` shrank to the gateway's minimum of 22 MiB, but the store requires 32. The unit test had one disk. Test: `TestBudgetsOfEachDiskAreValidWithManyDisks`.
19. **The checker reported a reissued ID for an empty object.** The load sends "other content" by drawing another seed, which gives the same zero bytes. It now compares bytes.
    `--balancer` removes the false reports of finding 15.
20. **HAProxy's backup servers defeated idempotency keys.** When site a returned from its outage, site b's HAProxy sent it uploads for a second, until b's own gateways had passed
    `/readyz/uploads` again. Nine repeats then reached site b, which did not know the keys. A backup for writes helps only if the balancer cannot reach its own site while the link works,
    so it is removed. A new case of `TestBalancersEndRequestsToSilentGateways` fails with the old file.
21. **No write waited for the client's timeout, unlike in finding 16,** and every 503 had `Retry-After`. But five writes to the dark site got a closed connection from HAProxy instead of 503. Six local trials
    gave the cause: HAProxy 2.6 answers on a new client connection, and closes a reused one. Four ended after 11.2 s. The fifth had `Expect: 100-continue` and took 56.7 s, which the trials,
    also with that header, did not reproduce.
22. **44 permanent objects had an ID that no client received.** 37 date from a power loss. Seven date from the start of a link cut and match no recorded request; the recorder omits only failed resumable uploads.
    By the code, their last `PATCH` stores the object, fails to update a register in the other site, and answers 503. A client that resumes gets the ID, but the recorder never does.
    That sequence was not staged. guarantees.md now lists the case.
23. **Finding 17 remains:** 414 warnings, for 406 of 410 volumes only once. The inspection before a removal stops a writer that is still attached, and fails without waiting for it.
    It costs one retry. The warnings about a torn tombstone file (52) or volume map (25) all followed a power loss.
24. **The README's `haystore bench --rate 1000` timed out in its preload** on a two-core virtual machine. It ran on two cores of a larger machine.
