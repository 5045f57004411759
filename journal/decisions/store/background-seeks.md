# Seeks of background work and degraded reads

## Problem

[The aged benchmark](../tools/deciding-benchmark.md#baseline) misses 25 ms off-peak, where background work runs. After a holder's death, cold reads had a p99 of 200 ms
for 5 s, and of 100 during the repair, against a healthy 46. The guesses were that a decode first loads the stripe's indexes, and that repair takes too much of each disk.

## Kept

Each background read of parity took a second seek, past the disk queue, to the checksums at the end of the file. A shard now keeps the last 4 KiB of them, which cover 64 MiB.
`TestSequentialReadsOfParitySeekToTheChecksumsOncePer64MiB` counts 2 such seeks for 33 reads, each of which took one before. The effect on latency was not measured.
A purge invalidates them, so that its lost write cannot verify against an old checksum.

## Not built

One of 8 nodes with one emulated hard disk each is killed under 25 cold reads/s per disk. The variants alternated three times, on three cores of a busy machine. These are the cold reads' p99s in ms:

| variant | healthy | first 5 s | during the repair |
|---|---|---|---|
| as built | 46, 46, 45 | 107, 131, 136 | 103, 86, 81 |
| every parity fragment keeps its indexes from its build, the best case of a preload | 49, 46, 45 | 159, 157, 112 | 94, 83, 77 |
| `max_share` of 0.04 instead of 0.25 | 53, 45, 46 | 127, 144, 136 | 85, 96, 97 |

Neither guess shows a gain beyond the spread. In a run with all nodes on one core, all but one of the reads above 80 ms in the first 5 s began within 0.4 s of the kill, which leaves a preload little time.
New connections between the stores are the next guess. A lower share lengthens the repair, and leaves its syncs and seeks as they are.

Rejected on paper:

| option | reason |
|---|---|
| no directory sync after a purge's last index file | The file system would commit the rename within seconds anyway, past the disk queue. |
| merge a purge's neighbouring reads | A full-size fragment's deleted needles are far apart. |

Each purged needle still costs both parity holders their own reads of all four data fragments. One holder could encode for both, which halves those seeks and needs a new call.
