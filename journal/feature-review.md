# A review of expiry, trash, uploads and the write path

The model of [the recovery review](recovery-review.md) also read appends and extents, replication and its relays, the link's receiver and streams,
demotion, expiry, trash, takedowns, the proof of erasure, registers and resumable uploads. It had written none of them.

## What broke

| sequence | result | fix |
|---|---|---|
| An upload is hedged, and later deleted. Its volume is compacted. | `erasure-status` exits with 0 while four copies of the losing attempt remain. | It compares the checksums of deleted needles in the writer's concurrent volumes. Lengths alone would match in nearly every full volume. |
| A tus upload is terminated while its last `PATCH` copies the chunks. | A permanent object remains whose ID nobody has. | The completion and the termination exclude each other in the register, before the last append. |
| A gateway restarts while its own directory is down. | Expiring objects answer 503, although the other directory runs. | It asks the other site for the time. |
| A delete commits under a leader whose clock is ahead. | The needle is trash until that time, beyond `erase_deadline`. | A future time counts only as long as the volume's oldest garbage is retained. |

The first three were reproduced on real processes. The last was found by reading, and has a package test.

## What held

Reading found nothing in the write path: a store verifies each record's key and checksums, skips repeats by sequence number, and only its own count
reaches the writer. The link's congestion control was not read, and no relay fault was staged.

## What remains

- One leader whose clock is wrong by more than `trash_retention` can end its site's retention early. The other site keeps its trash.
- A repair copies no trash across the link, and a removal does not wait for trash. If all holders in each site are away for long, it can be lost.
- `erasure-status` misses duplicates at other gateways, and the files of a node that has been down since its directory was rebuilt.
- An upload whose gateway dies before the 201 still leaves an object without an ID. Nothing shows that the ID was not delivered.
