# A recorded check of cluster version 4

A model that did not write the code recorded every request to local clusters, and checked the records against the [guarantees](../../docs/use/guarantees.md). **It found no loss and no wrong answer.**

## Method

The binaries were unchanged, and the data was on tmpfs. The load had plain, keyed, signed and tus uploads of up to 32 MiB, TTLs, open-ended ranges, slow readers and deletes.
Runs 1, 2 and 4 also had recoveries, erasure checks and listings. The cores were mostly saturated, and the host stole 18 to 74% of their time.

| run | commit | nodes | requests | faults |
|---|---|---|---|---|
| 1 | `2d74ff50` | 2 x 7 | 28,018 | 19, two at a time. Aborted: at a load average above 180 no upload succeeded after 50 s. |
| 2 | `936d0dde` | 2 x 7 | 42,809 | 14 kills, pauses, stops and partitions; an isolated restart with `confirm-disks`; 65 s without any process, with `confirm-time`; the loss of a site and a node |
| 3 | `0bd3ce0`, `936d0dde` | 2 x 4 | 18,060 | The 14:1 mix through a rolling upgrade, its rollback, and an upgrade with the commit: 54 restarts. Each node was withdrawn before its stop. Then the same loss. |
| 4 | `936d0dde` | 2 x 4 | 15,273 | two link cuts of 25 s, and the same loss |

The checker's self-test detected 12 of 13 corruptions of run 2. It missed a second ID for a key, because of an outdated exemption. Without that exemption it detects that too, and run 2 has no such case.

## Results

| promise | result |
|---|---|
| P1 | Every live object was readable after each final loss. |
| P2, P3 | no violation |
| P4 | No acknowledgement during a cut. Six refusals took over 2 s in the starved run 1, and none in run 4. |
| isolated restart | No object was served before `confirm-disks`: 455 reads got 503, and 206 of deleted or expired objects got 404. |
| expiry | No 404 came early, and no object was served over 5 s late. In run 2, 32 `expires` were 1.5 to 2.4 s before the request's start plus its TTL, within the 5 s by which the site's time may differ. |
| one ID per key, signed path or tus upload; listings; `erased` against a scan of the disks | no violation |
| `recover --since --dry-run` | It selected every acknowledged delete of an object without a TTL, and no object that nobody had deleted. |
| upgrade and rollback | No request failed because of them. Two tus `DELETE`s got the documented 503 during their upload's completion. |

## Leads

- Run 2 left 16 live objects of repeated or refused keyed and signed uploads, and run 3 left two. A later restart of their gateway [may explain](../../docs/design/registers.md#unknown-outcomes) all but three.
  Those came from uploads about 10 s after the restart of all processes, and were live two minutes later. Not repeated or diagnosed.
- After run 2, which lost no disk, `admin audit` reported an unverified tail in 151 volumes.
- In run 2 many uploads and deletes got 503 while one node was paused or down. Starvation was not ruled out.
- An earlier check saw 503s from 6 to 11 s after a 25 s cut had healed. Run 4 did not reproduce that: uploads resumed within 3 s, and no leader changed.
- That check also saw `recover` answer "it was taken down" for an object without a takedown. In all four such answers here, a recovered copy had been taken down, which [covers the original](../../docs/operate/deletes.md#take-an-object-down-while-a-site-is-dark).

## Not covered

Power loss, old or empty disks, clock steps, load balancers, the Go client, peak rates, and stripes during the upgrade. Nodes were paused, but hedges were not counted.
The scan of the disks judged only objects that were uploaded in one request and never recovered.
