# How does a rebuilt site copy the old data?

## Problem

A rebuilt site repaired each volume like any other loss: oldest first, as two replicas, with an assumed size of zero, into all space, and at the
highest priority on the survivor's disks. A small site [filled up](../../bugs/directory/rebuild-fills-small-site.md). Each waiting volume also had a scheduler entry, and a row that every status visited.

## Decisions

| question | chosen | rejected |
|---|---|---|
| sizes and redundancy | The leader surveys the other one in batches of 10,000. Each answer adds a random sample of its degraded volumes. | Sync records: each repair would write in both sites. |
| pacing | One token bucket in the leader, from which stores take 5 ms of budget at a time. | Pacing only the starts: one job exceeds a small budget. Shares in heartbeats: they lag behind short jobs. Neither was built. |
| number of jobs | Enough for the budget by a simple estimate, and more while tokens are unused. | All slots: see below. |
| space | 21 days of measured uploads, within 10 to 50%, and nothing if all volumes fit. | A fixed half stops a 5% site before the newest month. The sizes of recent volumes leave the queue once they are copied. |
| a degraded stripe | The survivor decodes it. | Decoding at the target sends 1.75 to 2.5 bytes per byte, for exactly the volumes that go first. |
| scope | Volumes of which a rebuilt site has never had a shard. | All unreadable volumes: the reserve could delay an ordinary repair. |

## Measurements

`haystore-lab rebuild`: 40 surviving nodes, 60 ms, 0.1% loss, a link of 400 Mbit/s and a budget of 200. Three runs each, with the variants of one build side by side on 8 to 12 cores each.

| build | new nodes | Mbit/s | link reads per live byte | image upload p99, ms |
|---|---|---|---|---|
| `49cab147`, without a budget | 8 | 313 to 326 | 1.12 to 1.14 | 178 to 317 |
| one further job after 500 ms without a start | 40 | 155 to 163 | 1.02 | 102 to 109 |
| | 8 | 141 to 158 | 1.02 to 1.03 | 98 to 111 |
| a quarter of the budget more after each 400 ms of unused tokens, and a burst of 250 ms instead of 100 | 40 | 184 to 186 | 1.01 to 1.03 | 94 to 103 |
| | 8 | 143 to 160 | 1.02 | 101 to 124 |
| also 12 fragments at once on each node, instead of 4 on a busy disk; the three runs were simultaneous | 8 | 178 to 183 | 1.01 | 96 to 107 |

- The old build read deleted needles of up to 1 MiB to save seeks. That is the 1.13, with a quarter of the objects deleted.
- The first probe was reset by every start, so a stream of small volumes suppressed it. The probe and the burst were not measured separately.
- Expecting 16 MiB/s of a job seemed safe. In the simulation of eight nodes it filled every slot, the jobs verified their shards at the same time, and they used 76% of the budget. With 64 MiB/s they use over 85%.
- The drill first reported 0.75 link bytes per byte, because the generator's count of live bytes includes deleted objects.
- The simulation first missed the newest month: its steps made each small volume take 20 s.

## Open

- The runs with 40 new nodes or with faults precede the last change. No run had hard disks, or used `admin substitute-site`.
- A change of leader repeats the running jobs, and the new one scans and surveys all volumes again.
- `status` and `audit` list the IDs of all waiting volumes. That has not run with millions of them.
- If all nodes of a site are lost but its directory is not, the volumes are repaired without a budget or a reserve.
