# Segments that downloads share

## Problem

Players send `Range: bytes=N-`, read slowly, seek and leave. The gateway read the whole rest of a clip before the headers: 14 MB for a player that
took 256 KiB. Each slow download then wrote its copy to the spool, so 2,000 players of one clip of 4 MB wrote 5 to 7 GB.

## Options

Only the last was built.

| option | verdict |
|---|---|
| no spool; read again in pieces of 256 KiB | 16 seeks for each clip that only one phone plays, which is most of them |
| a small first segment that grows | a second seek for the mean clip |
| segments only for open-ended ranges | a player may also send no range, or one that names the last byte |
| serve players from the cache of hot needles | only hot needles of other nodes enter it, and a paused player would pin 16 MiB |
| **counted references to segments of 4 MiB, each spooled at most once** | chosen |

## Details

- A needle's last segment has up to 6 MiB, so a clip of that size takes one read, as before.
- A request that joins a segment probes a holder if the last check is a second old, and fails at once if this gateway knows the tombstone.
  With the lease, the cache and the longest `max-age`, a delete takes effect within 57 s.
- The rate is estimated after each MiB, and the next segment is read once the current one lasts less than a second. A prefetch takes only spare memory, and
  a download releases its segment before it waits for the next, so downloads cannot deadlock.
- If the spool fails, the download reads the segment again from the stores. It used to be reset.
- The cost: an object of 6 to 16 MiB takes up to four reads, and a player's range of it can break off after its headers. Any other download
  [loads all segments first](../../bugs/gateway/download-breaks-off-from-6-mib.md), into spare memory.

## Result

2 x 3 nodes on two cores, with the generator on a third, and tmpfs for the data and the spool. 2,000 players at 50 KB/s arrive at one gateway within 10 s, a quarter
of them at a random offset. The gateway also gets 300 image reads/s, open-loop. Runs alternate. Other work kept the machine's load average
at 160 to 310 on 32 cores, so single figures vary tenfold, and the third run missed the targets of 50 and 250 ms.

| | `0bd3ce0` | `0428545` |
|---|---|---|
| image read p99, ms; none failed | 12; 1,939; 1,560 | 37; 7; 461 |
| playback start p99, ms | 22; 10,898; 10,496 | 68; 24; 623 |
| failed players | 0; 492; 89 | 0; 0; 1 |
| spool, GB | 6.9; 5.3; 6.3 | 0; 0; 0 |
| CPU time of the site's nodes, s | 10.3; 18.3; 21.3 | 7.5; 5.0; 6.4 |
| gateway's peak memory, MiB | 323; 345; 365 | 155; 155; 161 |
| 720 fast reads of whole 4 MB clips, without caches: store reads | 721; 724; 741 | 721; 721; 720 |
| their CPU time, s | 7.6; 16.3; 17.7 | 7.4; 15.5; 8.4 |

Segments alone, without a second download, cut the read for a seek in a clip of 16 MB from 14.2 to 2.4 MB.
The table's new build also has the admission scheduler. Sharing alone (`38bc947`, one pair of runs, on a disk) took the image p99 from 643 to 182 ms, and failed players from 551 to 0.

The next table has a clip of 16 MB, in which each player seeks every 10 s on average. The load average exceeded 300, and every run missed the targets.
In the last run, the admission scheduler had refused all 303 playbacks.

| | `0bd3ce0` | `10fdeba` |
|---|---|---|
| image read p99, ms; none failed | 565; 745; 2,517 | 395; 599; 533 |
| playback start p99, ms | 10,097; 10,060; 10,144 | 416; 732; 849 |
| failed playbacks | 8,098; 6,965; 7,955 | 42; 119; 303 |
| CPU time of the site's nodes, s | 22.9; 22.4; 21.0 | 9.6; 8.4; 10.3 |

These are the MB that the stores read for ffmpeg, before and after, in one run without caches. Its decoded frames equalled those of the local file.

| clip | play all | play 2 s of 16 | seek to the middle, play 1 s |
|---|---|---|---|
| 4.0 MB, index first | 4.0; 4.0 | 4.0; 4.0 | 8.1; 4.0 |
| 4.0 MB, index last | 8.1; 4.0 | 8.1; 8.1 | 12.1; 8.1 |
| 11.8 MB, index last | 23.6; 16.0 | 23.6; 12.6 | 35.3; 16.0 |
| 24.4 MB in parts, index last | 32.8; 28.6 | 16.8; 12.6 | 37.8; 25.2 |
