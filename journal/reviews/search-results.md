# Searches for bugs in cluster version 2 and its fixes

Models that had not written the code ran unchanged binaries as separate processes. The machine was saturated, so no timing here is evidence.
Each find has [its own entry](../bugs/README.md). This page has the runs without a find, and the leads that are not settled.

## Recorded runs

| build | load and faults | result |
|---|---|---|
| `4475eda` | 445,619 requests, 118 faults; HTTPS, clock steps, both balancers, signed reads, the Go client | No wrong bytes, no 404 for a live object, no served delete. Clock steps erased two objects. The checker found 16 of 16 planted violations. |
| `4475eda` | 14 power losses on emulated hard disks with extents, 12,905 objects | No loss. A disk's own cache and torn sectors were not modelled. |
| `4475eda` | 71,972 requests with 1% packet loss and link parity | No wrong bytes. |
| `4475eda` | 189,560 requests, 160 faults of members and leases | No loss, wrong bytes or served delete. |
| `4475eda` | A restore of 2,766 volumes; the upgrade from `973e8bc`; name clashes; a read-only start; the `--force` guards; expired internal certificates | No further bug. |
| `476cd26` | About 224,000 requests in three clusters, each through a rolling upgrade from `4475eda` and then faults | No loss or wrong read. In one run, about 40 retryable failures in restarts that skipped `safe-to-restart`, and 21 tus chunks and 6 objects of failed uploads stayed live. |
| `69aad90` | 733,790 requests, 248 faults; HTTPS, balancers, clock steps, rollbacks and rebuilds. Five of seven runs were on tmpfs, so they tested no sync. | No loss, wrong bytes, wrong 404, served delete or second ID. The checker found 16 of 16 planted violations. |
| `69aad90` | About 267,000 requests, 56 faults, 12 of them power losses; random damage of shards; an object of 4 GiB, not by tus | No loss or wrong read. |
| `69aad90` | Over 140,000 requests during the runbooks, partly with mixed builds | No loss or served delete. |
| `608c6c4` | 222,872 requests, 48 faults; five rollbacks of a gateway's memory with `ptrace` | No loss or wrong read, and no healthy gateway took itself for rolled back. |
| `bf364c5`, `bdb9050` | About 143,000 requests: rolling upgrades from `4475eda` and `69aad90`, racks, restores and runbooks | No loss or wrong read. |
| `862cd89` | 82,349 requests, 33 restarts and faults, through a rolling upgrade from `69aad90` | No loss or wrong read; two duplicates. |
| `c7df556` | 1.1 million events, 408 faults and restarts, on a real disk: five upgrades from `4475eda`, power losses, restores and rebuilds | No loss, wrong bytes, wrong 404 or served delete. Sampled uploads were on 2+2 nodes. |
| `c7df556` | About 232,000 requests, 120 partitions and faults of members, on tmpfs | No loss or wrong read. |
| `61020c6` and builds near it | About 228,000 requests with restarts and faults; 441 uploads of tus-js-client through both balancers | No loss or wrong read. |
| `ab9cdbf` | 292,766 events, 138 faults and restarts, on a real disk; upgrades from `4475eda` and `c7df556` | No loss or wrong read. Four keys [from the second after the commit](../bugs/uploads/key-unknown-in-other-site-after-commit.md) got two IDs. |
| `e46d550` | About 920,000 entries, 430 faults and restarts, six upgrades from `4475eda`; checked against each promise, with time limits on tmpfs and shortened timers | No loss, wrong bytes or served delete. Overload, full disks and the status page were not checked. |
| `e46d550` | 167,518 requests, 111 faults, 26 of them power losses; about 90,000 during 63 runbook steps; about 120,000 through the clients and proxies | No loss or wrong read. |
| `5cdfcc9` | 140,329 requests, 72 faults and restarts, and an upgrade from `4475eda` | No loss, wrong read or second ID. |
| `08c659f` | 288,838 requests, 147 faults and restarts, two upgrades from `4475eda`; checked against each promise, at a load average near 150 | No loss, wrong bytes or served delete. Three of six scenarios missed a time limit. In one upgrade, 33 requests failed during the restarts, and 10 others failed without a fault. None of that was traced. |

## Settled leads about storage

| lead | outcome |
|---|---|
| A rotten manifest blocks the collector until a scrub. | True, and [fixed](../bugs/directory/rotten-manifest-blocks-collector.md). |
| Deletes in over 16,384 volumes at once fail. | True, and [fixed](../bugs/gateway/deletes-exceed-volume-limit.md). |
| During a cut, reads of IDs with unknown keys fail a live read. | True of a busy gateway, and [fixed](../bugs/uploads/unknown-key-reads-hold-cpu-limiter.md). |
| With `max_iops=2`, jobs fail for lack of progress. | True under reads: one source read of 6 MiB is paced to 24 s, beyond `jobs.source_timeout`. A compaction succeeded with that at 5 minutes and `jobs.stall_timeout` at 10, and with `max_iops=100` and the default timeouts. It is [fixed](../bugs/store/low-max-iops-fails-jobs.md). |
| A write replica keeps its extent of zeros after a crash. | True by the code, and not run. Recovery never truncates a file, and the manual states the cost: a few MiB for each open replica, until a job rewrites it. |
| A volume fails at 4,194,304 needles. | Not seen. An index of that many needles (2.4 MB) is correct after encoding and parsing. On real processes built with a limit of 1,024, 4,000 uploads filled two volumes exactly; after a seal, compaction and conversion command, the audit, listing and reads were right. The full count was not run on processes. |

## Leads about uploads

| lead | outcome |
|---|---|
| A rolling upgrade under keyed and tus uploads left 170 objects that no client had. | A rerun left 157 tus chunks, which expire, and no duplicate of an acknowledged object. The same load and restarts on `4475eda` alone left 611. |
| Restarted gateways answered tus with `clock_unconfirmed`. | [True](../bugs/uploads/starting-gateway-refuses-tus.md), also of `4475eda`. |
| Other bytes of equal size and CRC32C get a key's first ID once that is deleted. | [True](../bugs/uploads/deleted-key-takes-equal-checksum.md). |
| tus-js-client starts anew after any error of a `HEAD`. | [True](../bugs/uploads/tus-js-restarts-after-503.md). |
| Two acknowledged uploads had live duplicates after a kill of every process. | Not traced or rerun. A retry after [a crash before the response](../bugs/gateway/crash-before-201-keeps-object.md) has that effect. |
| Most fault runs left live duplicates of acknowledged uploads, up to about 150. | Six records of `69aad90` have 101. For 53, a gateway was killed during a request. The requests of 46 came within 2 s of a kill, restart or drain, and those of 2 during a node's isolation of 70 s. All fit [the known cause](../bugs/gateway/crash-before-201-keeps-object.md). |
| `erasure-status` misses such a duplicate. | [True while its gateway was down](../bugs/deletes/erased-despite-stopped-gateway.md). After the fix, 23 faults on 2 x 5 nodes left 26 duplicates, and each of their objects was `pending` with a copy's ID. |
| Each restart begins a register epoch. | That [kept the site's duplicates](../bugs/uploads/restart-keeps-duplicates-of-site.md), and [took too long in a large site](../bugs/uploads/epoch-rehashes-all-registers.md). |
| More than eight overlaps in a tus upload delay its erasure. | [True](../bugs/deletes/many-tus-overlaps-delay-erasure.md). |
| Hedged manifests get no copy link. | They need none: the upload fails unless the loser's tombstone is committed (`TestLosingManifestHasATombstoneBeforeTheAcknowledgement`), and a manifest has no content. Not run on processes. |

## Further leads of the first testers

| lead | outcome |
|---|---|
| With `Transfer-Encoding: identity`, a body is served as a second request. | True of `4475eda`. The fixed build answered once, with 400, on each of four endpoints. |
| `erasure-status` is slow; a silent first peer delays signed uploads. | Only delays at `4475eda`: 9 to 12 s for 100 IDs, and at most 1.2 s. |
| A lagging member of the other site answers `DescribeVolume`, so `accept-loss` may miss a shard there. | True, and [fixed](../bugs/directory/accept-loss-trusts-lagging-member.md). |
| A restore accepts an empty node of another name at a listed address. | True of `4475eda`. On real processes, the fixed build refused such a node in either site, as in `TestRestoreRefusesAnIncompleteListing`. |
| A restore reads no log of a gateway that joined the other site after the backup. | True, and [fixed](../bugs/restore/restore-skipped-gateway-loses-links.md). |
| A stale measurement postpones a compaction; queued jobs time out; stale seeds delay uploads; validating bitmaps is slow. | Not run. None is suspected of a loss or a wrong answer. |

## Leads about the operator's tools

| lead | outcome |
|---|---|
| A restore does not compare a delete log with its checkpoints, and a skipped gateway's replay only logs a corrupt line. | True, and [fixed](../bugs/restore/restore-hides-rolled-back-delete-log.md). |
| A node that was removed while paused acknowledges deletes, which `recover --since` omits. | True, and [fixed](../bugs/directory/removed-gateway-acknowledges-deletes.md). |
| During steps of the clocks, listings have expired objects. | True, and [fixed](../bugs/time/list-has-expired-objects.md). |
| `recover --only-site` fails while a gateway of the other site is down. | True, and not changed. It selected all of its site's deletes, and exited with 1. That gateway may have a checkpoint of this site's logs, or an earlier delete of a selected object. |

## Leads that did not reproduce

Each had one attempt, or a few.

- A clone beside its original hides manifests from the collector; the collector stays blocked after a restore; a scrub never ends in a mass failure.
- Exchanged mounts, or a rollback of both directories under uploads, lose objects.
- The Go client leaks the losers of hedges; the spool deadlocks; a new cluster's gateway withdraws.
- A gateway with a wrong clock is ready if it is busy or has no store.
- A `4475eda` node that starts after the commit of version 3 harms uploads. Its gateway did get 66 volumes, which failed, before it exited after 30 s. It was never ready for uploads and acknowledged none; the others' 712 succeeded, and the audit passed.

## Leads about connections

| lead | outcome |
|---|---|
| Beyond `max_connections`, a fifth of the requests meet a closed connection. | Only with a client that reuses an idle connection without checking it: 494 of 1,938 requests of 80 clients on 50 slots, against 1 of 1,960 with the check. HTTP lets a server close an idle connection at any time. |
| HAProxy ends the writes of a gateway that answers no health check for 9 s. | True by its configuration, and not run under overload. It cannot tell that gateway from a paused one, and the clients get a retryable 503. |
| Connection resets keep a long repair from ending. | Copies of 200 MB completed through 6 resets within a site, and through about 10 across the link. From reading: a reset between a job's coordinator and another target can fail the job, which then starts again. |

`backup --from-disk` does succeed with damage in the last 10 KB of a member's log, which looks like a torn write, and the backup is smaller.
In one restore of such a backup, the stores and gateways supplied the rest: all 40 live objects were read, and all 20 deletes held.

## Leads about the directory

| lead | outcome |
|---|---|
| A stuck majority that restarts never grants a lease. | True in one in-process run, while the other site had a tombstone that it lacked. That site granted leases meanwhile, and the stuck members did 8 s after a cut. The tombstone [may be an acknowledged delete](../bugs/directory/stuck-majority-reports-rollback.md). |
| A leader that is cut off picks a stuck successor. | False by the code, which probes only live members. A slow or stopping leader did, which is [fixed](../bugs/directory/unreadable-leader-keeps-leading.md). |
| A site stays ready for uploads while all nodes of the other have lost each other. | True, and [fixed](../bugs/gateway/upload-readiness-ignores-isolated-site.md). |

## Seen, but not examined

- Three successful `Put` calls left live duplicates during overlapping faults. That resembles [a known cause](../bugs/gateway/crash-before-201-keeps-object.md).
- In one triple fault with a cut, three repeats got the first object's 201 after up to 5 s.
- A page of a listing got 503 in two rolling upgrades. `erasure-status` sometimes said that a running store "did not confirm".
- An election in a site whose stores have lost each other made the other site ready for uploads for 8 s, in two of two runs.
- A restore that skipped all four holders of a volume once reported missing needles.
- Volume files were still on drained disks 2 s after `drain --wait`. `erasure-status` covers such a disk.
- A purge with `If-None-Match: *` gets 500.
- At load averages above 400, a few deletes got 503 in three rolling upgrades. With less load, `c7df556` and a later build each passed 9 of 9.
- With ten clusters on nine cores, 12 runs of process tests failed, and passed with more cores.
- In one upgrade from `4475eda`, with mixed builds and a stalling disk, a signed path took a second object. A run of 22,394 requests did not repeat it.
- Two such upgrades on a host with a saturated disk gave 503 to 5 of 518 deletes. Three with a responsive disk failed no request.
- 1,000 concurrent requests for `/metrics` took 210 MiB. A limit on them was rejected, since clients that do not read would then block the monitoring.
- One of 17 runs with a relay that drops large packets had an upload of 4 s.
- One saturated run had five refusals later than 2 s; 24 cuts aimed at that had none. With frozen disks, two uploads had no answer after 45 s in one of five runs ([since fixed](../bugs/uploads/attempts-restart-append-timeout.md)).
- With 8 disks and 1 GiB, reads of hot clips drew 520 refusals from a store, against 28 before [each disk had its own reply memory](../bugs/store/hung-disk-holds-reply-memory.md). No client got an error.

## From reading only

- A rebuilt directory may commit a version although most of its nodes have not registered. It waits as long for them as any directory does for an absent node.
- A snapshot between a commit and its 201, with no later upload, leaves a rolled-back writer's counts equal.
- Not run: an expiring volume after an election in a large site.
- The drop of an expired copy's volume may delete its link although a hedged duplicate of that copy is on an absent disk.
- A member without a `time` file that leads first after a start with wrong clocks may initialize the elapsed time wrongly.
- `GET /objects` accepts another cluster's cursor ([since fixed](../bugs/operations/listing-accepts-foreign-cursor.md)), and a removed gateway may still take takedowns.
- `get -o` does not keep the mode of a file that it replaces.
