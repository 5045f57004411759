# What a key and the wake-ups cost an upload

## Problem

A key's home site is one bit of its hash. Half of the Go client's uploads therefore crossed the link three times: to locate the holders, to prepare and to propose.
An upload also costs 20 times its roofline of 200 µs.

## Results

The Go client sent 130 images of 150 KB a second, open-loop, to 2 x 4 nodes on tmpfs. The variants ran side by side, each on 5 of 32 cores, for 9 s per cell after 1 GB of warm-up.
Cells have three runs in order, and no upload failed. The host's speed varied by up to 1.8 times, also within a run, so compare only within a column and a run.

| variant | node CPU without a key, ms | with the default key | context switches without a key | with the default key |
|---|---|---|---|---|
| `0bd3ce0` and its client | 6.0, 3.6, 3.5 | 10.2, 7.9, 6.9 | 70, 60, 62 | 144, 136, 137 |
| local keys, XXH64, no watcher goroutine, and the rest of version 4 | 6.5, 4.1, 3.7 | 8.9, 6.6, 5.5 | 70, 65, 63 | 107, 100, 97 |
| **that, and no extra wake-up for queued writes** | 6.6, 3.8, 3.3 | 9.7, 6.1, 5.3 | 64, 54, 55 | 99, 90, 89 |
| the bold row without the sender goroutine of an in-process replica | 5.9, 3.5, 3.4 | 8.3, 5.9, 5.3 | 59, 52, 54 | 94, 87, 89 |
| the bold row without both `stat` calls (unsafe, a bound) | 6.1, 3.6, 3.3 | 8.3, 6.0, 5.2 | 63, 54, 54 | 94, 90, 88 |
| the bold row without a prepare (unsafe, a bound) | 5.8, 3.7, 3.5 | 7.7, 5.0, 4.5 | 58, 53, 54 | 78, 71, 73 |

| p99, ms | `0bd3ce0` | now |
|---|---|---|
| default key, round trip of 20 ms | 75, 71, 68 | 36, 28, 26 |
| caller's key | 70, 82, 68 | 52, 62, 48 |
| default key, round trip of 60 ms, for 5 s | 190, 192, 188 | 67, **126, 112** |
| caller's key | 188, 190, 188 | 127, 128, 127 |

The two bold runs miss the limit of 110 ms, with a median of 64. Each cell starts a new client, which draws random keys until its first reply. Those are 1 to 2% of 650 uploads, which is the
likely cause. No longer run has confirmed that. A command that uploads one object always has a random key.

## Decisions

| question | option | verdict |
|---|---|---|
| How does the client learn its site? | a response header | needs a new gateway |
| | **the volume in the last ID** | built |
| Which key follows a refused one? | **one of the other site** | a site that has lost its registers refuses all of its own for 75 minutes |
| How is the locating round trip saved? | cache the other site's layout | 4,100 gateways would fetch each revision over the link, and still dial cold holders |
| | **a connected peer relays each phase** | built; the proposer still counts the votes, and calls the missing holders itself |
| What compares a repeat with a deleted object? | **XXH64 instead of SHA-256** | saves up to 84 µs per image; not measured alone. A live object is still compared by SHA-256. A crafted collision of both checksums gets the first ID instead of 422. |
| Must each blocking write wake a poller? | **not on a goroutine that a channel has just woken** | 9 context switches fewer; the CPU gain is within the noise |
| Hand records straight to an in-process replica? | no | up to 5 switches, and no clear gain |
| Drop `stat`? | no | no clear gain, and it detects a removed file |

## What remains

The guess that `stat` and the writer goroutines matter was wrong. The profile of a keyed upload is flat: scheduler 18%, socket writes 9%, TLS 7%, `sysmon` 6%, file writes 6%.
`sysmon` makes 39% of the switches, because each blocking system call in an idle process restarts its polls. Only the runtime can change that.

A local key still costs about 2 ms: six calls and six syncs. One round would save 0.8 to 1 ms of that. It was not built, because a holder that missed a transfer would accept an unprepared
value in the new epoch, which outranks the chosen one. An unsynced read of all three holders, followed by a fast round, might be safe.
