# Review of wide stripes, seal requests and the relay's replica

A model that wrote none of this code read it and ran it on three cores of a busy machine. No run lost an object or gave a wrong answer.

## Found

| problem | state |
|---|---|
| A job or parity purge on a wide stripe exceeded a small node's memory budget, even for images. | [fixed](../decisions/store/wide-stripes.md) |
| Busy holders yielded to decodes of ten seeks, whose refusals were repeated free of charge. | [reduced](../decisions/store/wide-stripes.md). The failed reads of the first trials did not recur, before or after. |
| `HaystoreBacklogGrowing` would fire while an upgraded site widens its old volumes. | fixed |
| After the loss of two racks, repairs fill a nearly full site and stop uploads. | [open](../bugs/directory/wide-repairs-fill-the-site.md) |

## Runs

| run | result |
|---|---|
| A record of 2 x 14 nodes with flash: 184,748 requests, 16 faults, 131 widenings, 327 compactions, 23 repairs | No violation but the 410s below. From second 120 the directories lacked CPU time, and most writes got 503. |
| A record of 2 x 4 nodes, upgraded from the release by kills, then with full disks, pauses and cuts: 36,030 requests, 39 faults with the 18 restarts, 209 seal requests | The same. |
| Needles of 16 MiB at `memory_limit=256MiB`: widening, `erase`, `verify`, `inspect`, `scrub`; with two holders dead `audit`, `list`, `recover`, and the resync of a substitute of two nodes | All right. The largest process had 229 MiB. |
| A drain of a rack in a site that is 82% full | It is refused, with the sizes. |
| Six simulator seeds of `power-loss,full-disk,cut-link,kill`, and two of `wide-stripes` with erasures, lost disks, bit flips and the flash cache | passed |

The recorder reports each 410 of a repeated upload. In the second record, 302 of 314 followed a delete of their object, and the others had a `ttl`. Those of the first were not examined.

## Read only

- No count of four or six remains in removal proofs, audits, purges or the confirmation of parts.
- `TestAnyEnoughFragmentsDecodeAnyRange` has every case of the test that it replaced.
- The erasures of 50 days were the lifetime model's. The planner takes the earliest of its timers, which include the checks of trash.
- Widenings have the last urgency and their own slots, yield to the peak, and are preempted by a repair. A purge waits for a running one, as for any rewrite.
- By the model's figures, the year of an upgrade takes 505 TB from an average disk, and about 550 from the busiest.

## Not tried

Wide stripes on reused disks, a backlog of widenings at scale, their start by a rolling upgrade, a substitute without enough space, and power loss on real processes.

## Leads

- After the second record, a tenant's usage differed from its listing by one object, and one erasure stayed `pending` for a live duplicate, which it named. Gateways had been killed during uploads.
- That record left four volumes with an unverified tail, although it never stopped a whole site.
- A cancelled decode counts as `failed` in `haystore_decodes_total`.
