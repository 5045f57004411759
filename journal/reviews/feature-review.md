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

## Caveats that became fixes

The manual listed these as limits of the default settings. The first three were reproduced on real processes, and the others have package tests.

| sequence | result | fix | rejected, and not built |
|---|---|---|---|
| All clocks of a site step ahead. | 404 for unexpired objects. | Every member polls both sites' times, and heartbeats carry them. The last agreed time, continued on the monotonic clock, shows which site has stepped. | Refusing in both sites makes one bad NTP source stop all stories. Keeping the other site's last time lets a wrong site that goes dark stop expiry. |
| A leader's clock is behind at a delete, or ahead after it. | The trash is erased within seconds. | The times of tombstones, and the end of the retention, are corrected to the site's time. | Correcting every command: a leader that is behind would clamp the same seal time without end. |
| A backup is restored. | Newer expiring volumes stay for good. | The superblock has the volume's expiry. | The maximum over the needles' headers costs a seek each during an outage, and is too early if a longer shard returns. |
| A gateway loses power after a hedge. | A live duplicate stays. | The upload waits for a sync of the [orphan file](../decisions/gateway/orphans.md). | Always committing the tombstone first puts the directory on the path of the slowest uploads. |
| A duplicate's tombstone is still queued. | `erasure-status` passes. | The leader asks the writer's node for its queue. No answer means `pending`. | Matching live needles keeps an image that was uploaded twice `pending` for good. |
| The search for abandoned parts is blocked. | Only a log line. | An alert on consecutive failures for one writer. | A flag for the last pass would always be set among 1,500 nodes. |

## What held

Reading found nothing in the write path: a store verifies each record's key and checksums, skips repeats by sequence number, and only its own count
reaches the writer. The link's congestion control was not read, and no relay fault was staged.

## What remains

- A site whose clocks are mostly wrong ends its own retention early, and so does a leader with a wrong clock that has not learned the site's time since its start.
- An election resets the time for which the search for parts has been blocked.
- A repair copies no trash across the link, and a removal does not wait for trash. If all holders in each site are away for long, it can be lost.
- `erasure-status` misses the duplicate that a repeat with an `Idempotency-Key` left at another gateway, and the files of a node that has been down since its directory was rebuilt.
- An upload whose gateway dies before the 201 still leaves an object without an ID. Nothing shows that the ID was not delivered.
