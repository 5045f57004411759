# Volumes that restarts and expiry leave behind

## Problem

A volume ends with its gateway and with each of its four stores, and its successor landed on racks that had yet to restart. The [simulation](../../measurements/lifetime.md) showed 3.5 million such volumes a year,
against 0.8 million full ones. Expiry adds a computed 12 million. Each kept a record and a route of about 1 KB for good, even if it held nothing.

## Volumes that hold nothing

| what remains of one | why not |
|---|---|
| nothing | A file on a returning disk would belong to an unknown volume, and its deleted bytes would stay. |
| one bit, which means "exact length 0" | If a rolled-back directory issued the ID again, the bit would destroy the new volume. |
| one bit, which any record overrides | A repeated or rolled-back outbox would reopen the volume and raise a false alarm. Preventing that needs an agreement between the sites. |
| **salt, length, writer and two times: 33 bytes** | chosen |

The summary is the volume's sync record without its write replicas, so each site drops by itself, and no rule of recovery changes. The model explores 963,000 states with three
faults around a drop without a violation. It finds a lost needle if a volume with a provisional length is dropped, so those keep their records.

We first deleted the route's entry from the feed, since a stale route is only a hint. But the readiness check samples routes, so a gateway that had been down for a day of expiries would have
withdrawn for good. The feed now has one bitmap for each 1,024 IDs. A gateway's table took 8 bytes for every ID ever issued, and now stores only the routes that exist.

| on a running cluster of 2 x 4 nodes; one run each | before | after |
|---|---|---|
| empty volumes after 40 crashes under uploads | 280 | 0 |
| small volumes with live objects after those crashes | 332 | 332 |
| empty volumes after 30 s of uploads with a TTL of 5 s | 78 | 0 |

## Fewer volumes from a rolling restart

A strict preference for restarted nodes would put all uploads on the first racks. But when a share t of the nodes has restarted, all replacements fit on them at 2 - t times the mean load, while the others
have 1 - t. A bonus of a little more than one mean load is therefore enough, and it bounds the imbalance by itself. Only a restart under a reservation earns it, so a node that keeps crashing attracts nothing.

| | before | after |
|---|---|---|
| ends of a volume while one site's 75 racks restart (placement alone) | 2.04 | 1.21 |
| highest load of a disk meanwhile, as a multiple of the mean | 1.2 | 2.4 |
| volumes closed by a restart of all 2 x 16 nodes of a running cluster | 574 | 434 |
| volumes sealed by restarts in a simulated year at 0.1 PB a day | 3.5 million | 1.65 million |

## Small volumes with live objects: not solved

They still grow with restarts. After five years at 0.1 PB a day they are 8 of 12 million volumes, and about 9 GB of a directory's 90 GB.

| option | gain | why it was not built |
|---|---|---|
| resume a volume after a store's restart | about 60% | A fence lives in a store's memory. A writer could resume past a forgotten fence, and an exact length would then drop acknowledged needles. |
| continue a sealed volume with another writer | all | An old disk or a tombstone may have the next sequence numbers, for other needles. |
| pack small volumes into a large one | all files and most of each record | An ID names its volume, so an alias remains. Reads, tombstones, listings, the collector of parts and the proof for a removal would all span two volumes, and a restore of an older backup would lose the alias. |
| open a spare only when it is needed | up to half | The first hedge would wait for an allocation. |
| fewer gateways that take uploads | proportional | It was [built later](../gateway/upload-gateways.md). |

## Related findings

- **"Fenced, but its last write has not returned."** A run with `flash_free_share=1` logged over a thousand such warnings, but flash was not the cause. They came every 8 s, the step of its short TTLs.
  Writers kept expired volumes open, so each removal first had to stop an append stream, and the writer reported the stores as failed. Writers now close them. A local run went from 152 warnings to none.
- **Open volumes in one rack** were sealed only when a restart reserved that rack. Sealing each at once would loop in a site where a writer's spare fits into only one rack, so the delay doubles.
  Such a writer causes 17 seals in the first week.
- **A drain crowded racks,** because placement passed over nodes without a free job slot. With 9 nodes in 3 racks, the 66 moves of a drain were followed by 48 more to spread them. Jobs other than
  repairs now wait for the slot: 59 moves and no further one, in the same 5.5 s.
