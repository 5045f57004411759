# Overload with production sizes, and the pacing of batch traffic

## Problem

With images of 150 KB and clips, the [scheduler](admission-scheduler.md) missed most targets. The first complete runs of `haystore-lab compare overload` (5abd5258, base load 70%,
five profiles side by side on a quiet 32-core VM) gave 69, 59, 22 and 30% of the capacity for `burst-3x`, `-10x`, `-https` and `-haproxy`. An earlier run gave 61 to 232%, because it measured
half the capacity, probably on memory that the VM had never touched. Beside a backfill, a mass delete or a viral clip, 1 to 11% of the ordinary requests failed.

## Faults of the profiles

| fault | evidence | change |
|---|---|---|
| Players received megabytes ahead of 50 KB/s. | 600 to 900 MB in sockets after about 700 playbacks | a receive window of 128 KiB |
| At 70% of a core that three nodes share, the base load alone missed 50 ms. With 2,000 players, the load exceeded the capacity. | p99 of 50 to 228 ms alone | 35% for the latency targets: 11 to 24 ms alone, but 48 to 1,144 after the preload of `mass-delete` |
| The generator overloaded itself. | `EMFILE` and "no eligible server" were repeated 1,000 times; dispatch lag of 3 to 15 s | 12,000 in flight instead of 24,000, and a pause after an attempt that sent nothing |

## Causes in the product

| cause | evidence | change |
|---|---|---|
| Batch traffic took every idle moment, and its appends have no priority. | model with 80% of the work after admission: ordinary p99 wait of 141 ms | pacing: 18 to 20 ms, with 87% of the batch throughput |
| Batch uploads were refused on their predicted wait, and sent again. | 600 refusals/s for 35 to 60 successes | they stay queued, and the newest goes first after 5 s |
| Sixteen connections were opened for a round that starts two uploads. | ten refusals per grant | room is counted by cost |
| Unread connections were refused after 1.5 to 3 s. | 10% of the CPU, and four refusals per grant | up to 10 s, unless a link cut has to refuse an upload |
| The pieces of clips went before image uploads. | 10 grants in 4 s, with 35 waiting | the class `clip_writes` |
| With HTTPS, all connections from a health checker's address were urgent. | `openConn` under `inspectConns` in the profile | 16 a second |
| HAProxy passed each read through three hops until it saturated. | busy machine, one run each: 28% of the capacity, and 0% afterwards | a read budget: 52% and 104%. HAProxy still took three of the generator's four cores. |

The first pacer had its own FIFO queue before the scheduler's, and served clients just as they timed out. Its factors of 1.1 and 0.7 also leave a fifth of the periods congested.

Batch reads poll with a short `MaxWait`. A queue for them in the store was not built: it needs a new field, and waiting reads would use up `max_pending_reads` and look like a stalled peer.
The profile `export` measures this, but has not run to its end, and neither has `cold-cdn`: on six busy cores both time out while they load their data.

## Result

Two alternating pairs on the quiet VM, with six profiles side by side. **They predate the fix of the generator,** and "after" still refused batch uploads early and had the factors 1.1 and 0.7.
The final code has no quiet run, and no change but the pacing was measured alone.

| | before | after |
|---|---|---|
| `burst-3x`, % of the capacity | 47, 70 | 85, 64 |
| `burst-10x` | 53, 131 | 77, 60 |
| `burst-https` | 21, 11 | 77, 65 |
| `burst-https`, % of the base load afterwards | 42, 40 | 148, 131 |
| `backfill`, % of ordinary requests failed or retried | 13, 11 | 8.7, 0.37 |
| `backfill`, image read p50, ms | 390, 123 | 31, 2.3 |
| `mass-delete`, image read p99, ms | 432, 489 | 292, 1,164 |
| `mass-delete`, batch deletes/s | 5,036, 5,171 | 1,314, 481 |
| `viral-clip`, image read p99, ms | 334, 87 | 156, 433 |
| `viral-clip`, failed playbacks of about 5,000 | 12, 11 | 2, 454 |

Single later runs on a busy machine, with a capacity of 460 to 860 requests/s:

| profile | result |
|---|---|
| `backfill` | no ordinary request failed, but the read p99 was 1,248 ms; the last factors came after this run |
| `viral-clip`, 1,000 players | none failed; read p99 56 ms (83 alone), upload p99 136 ms, playback start 38 ms |
| `dark-site` | 133% of one site's capacity, and refusals within 1.13 s |
| `restart` | first read after 9 s: 1.5 s for the processes, 2.7 s for the recovery and election, and 5 s in which the directory waits for signs of a rollback. That wait protects P3, so it stays. Handshakes, page faults and the backlog then take 3 to 7 s more. |

`burst-3x` ran at about 100% for its first eight seconds on the quiet VM, until the generator stalled. The cause of the tails of `viral-clip` and `mass-delete` there is not established.

## Slower recovery after a restart of all processes

**This regression is open;** [a later profile](overload-profiles.md) shows where the time goes. The benchmark gives 2 x 4 nodes one core per site, and restarts every process under 70% of the measured capacity.
Clients time out after 2 s and retry at once. The figure is the successful reads 8 to 18 s after the restart, in percent of the offered reads. The target is 95.
Two separate benchmarks gave 124, 120 and 123 at 5abd5258, and 41, 96 and 85 at 48afb398.

The runs below had seven clusters side by side on a 32-core VM. Each variant changes d1b37b5d alone.

| at 70% of each build's capacity | reads, % | capacity, requests/s |
|---|---|---|
| 5abd5258 | 98, 87, 115 | 5,812, 5,958, 5,961 |
| d1b37b5d | 72, 88, 94 | 6,188, 6,442, 6,533 |
| `maxUnreadRefusalDelay` of 0 | 69, 87, 93 | 6,386, 6,508, 6,539 |
| that, with the earlier `CountRoom` and expiry of closed connections | 59, 94, 107 | 6,251, 6,362, 6,481 |
| name table not started | 70, 85, 88 | 6,752, 6,858, 7,528 |
| no inline first read attempt | 72, 91, 94 | 5,996, 5,918, 5,811 |
| `vfs.Queued` ignored | 75, 84, 117 | 5,952, 6,463, 6,307 |

A higher capacity raises the offered load, so a second benchmark fixed the load and assigned the cores at random. In its first two runs the VM waited for its host's CPUs
for 123 and 96 CPU seconds, and in the third for 5.

| at 4,500 requests/s | reads, % |
|---|---|
| 5abd5258, two clusters | 73, 78, 97 and 78, 94, 102 |
| d1b37b5d, two clusters | 58, 70, 93 and 73, 72, 91 |
| `dialInterval` of 2 s, for fewer handshakes | 66, 72, 86 |
| `warmGrantsPerCore` of 0, for no initial rate limit | 66, 72, 85 |

- Side by side, the mean difference is 15 points, or 11 at equal load. 5abd5258 also misses the target in five of nine runs.
- No variant restored the figure in all three runs, so the code is unchanged. The pacer was not disabled, because this load has no batch requests.
- From 7 to 8 s after the restart, as reads resume, 5abd5258 served 1,095 to 3,502 requests at equal load, and d1b37b5d 308 to 2,160. Uploads mostly resume later too.
- Without the name table the capacity was 6 to 15% higher, although the load uses no names. That variant therefore had more load, and the table remains a suspect.

Next: run that variant at a fixed load, and profile the directory members and the nodes during the restart. One attempt to profile the nodes gave no output.
The read p99 of about 1 s in `backfill` also remains unexplained.

## Three runs of 48afb398

The four profiles ran side by side, each on seven cores of an idle VM. In the first run the p99 was 234 and 626 ms even before the event.

| profile | result | target |
|---|---|---|
| `burst-3x` | 87, 87, 85% of the capacity; 77, 75, 76% of its bytes | 90% |
| `burst-10x` | 115, 79, 93%; 97, 69, 78% of its bytes | 90% |
| `backfill` | image read p99 947, 964, 1,129 ms; uploads 1.2 to 1.3 s; 0.14, 0.41, 0.56% failed or retried; 35 batch requests/s | 50 ms; 500 ms; 0.1% |
| `viral-clip` | image read p99 411, 241, 355 ms; uploads 0.7 to 0.8 s; 0.08, 0.05, 0.13%; 284, 17, 184 failed playbacks | the same |

Every burst recovered. The backfill's latency is unexplained: so few batch requests cannot saturate the CPU.
