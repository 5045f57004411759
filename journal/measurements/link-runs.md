# Runs across the link

These accounts stood in [the manual](../../docs/design/link.md#measurements), which keeps their main figures.

## Measurements

[The link benchmark](../../docs/develop/benchmarking.md#the-link-benchmark) ran with a round trip of 60 ms, for 30 to 60 s per run, on four to six cores of virtual machines. Latencies are in ms,
and misses are bold. The tables leave out runs in which the emulator lacked CPU for more than 7% of the packets. `973e8bc` is the first release,
with one connection per volume; its figures are from machines with eight cores.

| loss, uploads/s | runs | errors | image p50 | image p99 | its target | clip p50 | link bytes per byte | `973e8bc` |
|---|---|---|---|---|---|---|---|---|
| none, 2 | 5 | 0 | 65 to 66 | 81 to 89; **127 once** | 110 | **221 to 343** | 1.08 to 1.12 | image p99 308, clip p50 586 |
| none, 17 | 2 | 0 | 64 to 66 | 85 to 86 | 110 | 157 to 163 | 1.06 | image p99 84 to 86, clip p50 335 to 383 |
| 0.1%, 17 | 2 | 0 | 63 to 67 | 72 to 89 | 110 | 224 to 248 | 1.14 to 1.15 | 17 to 34% errors |
| 0.1%, 50 | 2 | 0 | 64 to 67 | 131 to 153 | 230 | 213 to 234 | 1.14 to 1.19 | 76 to 79% errors |
| 1%, 17 | 2 | 0 | 65 to 69 | 150 to 189 | 290 | 543 to 585 | 1.16 to 1.19 | 81 to 86% errors |

Without loss, the clips' target is 240. The first row comes from a busy machine, with about six clips per run. On a quiet one with eight cores, an
earlier build had an image p99 of 72 to 76 and a clip p50 of 156 to 179. There, a killed or paused node of the other site caused no error at 0.1% loss, and an image p99 of 79 to 90.

The next table is for a link of 200 Mbit/s with a buffer of one round trip. In the first four rows, four gateways offer three times its capacity, and refuse the excess within 2 s.

| load | runs | target | measured | `973e8bc`, one run |
|---|---|---|---|---|
| the mix; at 0.1% loss | 2; 1 | uploads fill 90% | 94%; 92% | 79% |
| images; clips; objects of 50 MB | 1 each | 90% | 90%; 94%; 94% | 87%; 78%; 24% |
| the mix beside one CUBIC flow | 4 | the flow keeps 6.7% | **6.6**, 7.9, 10.3 and 12.3% | 9.5% |
| the same with a quarter of the buffer | 1 | 6.7% | **1.9%** | |
| 17 uploads/s | 5 | | image p99 104 to 114 | |
| 17 uploads/s beside a site's rebuild | 1 | it fills 80% of the rest; no upload is refused | 91%; **2 of 759 refused** | 95%; 7% refused |
| the same at 0.1% loss | 10 | the same | 80 to 88%; none refused; image p50 90 to 96 | |

Six rebuilds without loss, with slightly different rules for the window, filled 85 to 87% and refused nothing. At 500 Mbit/s and 0.1% loss, one such run filled 90%.

- With a short buffer, the window cannot tell a competing flow from a rebuild on a lossy link, and [gives way to neither](../decisions/transport/link-sharing.md#tcp-behind-a-short-buffer).
- Delays from a lack of CPU look like a queue. When the emulator delayed 8% of the packets, rebuilds filled 59 to 72%. At 25%, uploads were refused.

## Separate machines

2 x 5 virtual servers with 4 cores each run a node and a directory member, and ten client machines have 2 cores each. The link has 20 ms and large packets.
All traffic passes through user-space tunnels on the same cores, whose speed differs twofold between sets of machines.
`haystore-lab compare load` sent the mix, with uploads in bursts of three on average, for 12 s at each rate. The systems alternated, and each figure is one run.
No request failed. `8af1a48` is the first version. Rates are requests per second and server, and latencies are in ms.

The *floor* is the p99 of a message of 3 bytes along an upload's path, during haystore's runs. It shows the delay of the network alone.

Direct reads, without encryption within a site:

| rate | p99 of images | floor | haystore | `973e8bc` | `8af1a48` | SeaweedFS 4.53 |
|---|---|---|---|---|---|---|
| 250 | uploads (limit 70) | 63, 48, 51 | **107, 75, 81** | 190, 94 | 124, 87 | 185, 159, 142 |
| 250 | reads (limit 25) | | **26**, 19, 18 | 34, 20 | 26, 20 | 43, 29, 25 |
| 500 | uploads (target: half of `8af1a48`) | 133, 70, 90 | **182, 138, 195** | 209, 114 | 149, 122 | 333, 336 |
| 500 | reads | | 55, 31, 33 | 52, 29 | 35, 29 | 83, 72 |

| cores at 250 | haystore | `973e8bc` | `8af1a48` | SeaweedFS 4.53 |
|---|---|---|---|---|
| per server process (target: half of SeaweedFS) | **0.37, 0.34, 0.37** | 0.28, 0.29 | 0.30, 0.29 | 0.69, 0.57, 0.53 |
| directories or master, per server | 0.10 to 0.11 | 0.04 | 0.17 to 0.18 | 0.02 |

The next table has default settings, and reads through a server that does not hold the object. SeaweedFS sends some of those across the link.

| rate | floor | haystore: upload p99; read p99 | SeaweedFS | `973e8bc` | `8af1a48` |
|---|---|---|---|---|---|
| 100 | 53, 54, 42 | 96, 79, 70; 40, 36, 29 | 214, 165, 271; 81, 54, 63 | | |
| 200 | 110, 79, 53 | 156, 121, 87; 77, 53, 36 | 333, 220, 305; 108, 85, 79 | 113; 42 | 97; 48 |
| 200, HTTPS | 93 | 165; 63 | | | |
| 300 | 146, 101, 92 | 294, 151, 206; 121, 76, 85 | 501, 475, 420; 188, 134, 148 | | |

Neither system meets the limits on this route. If they are relaxed until SeaweedFS meets them at 100, haystore meets them at **200, 200 and 300**, against a target of 300.
The earlier versions do not encrypt within a site by default.

Reads of clips fill the tunnels, and [an upload waits behind them on each of its three hops](machine-tail.md). On a faster set of machines, an earlier build had
an upload p99 of 70 to 78 at 250 and of 101 at 500, and of 56 without clips. There, at 60 ms, 0.1% loss, 1,500-byte packets and 17 uploads/s, it had 88 to 94 against a limit of 110.

In the first 30 s of load, which began 3 s after the cluster had become writable, the upload p99 at 250 was 105 and the read p99 28, over a floor of 74.

## Summary of the latest runs

[The link benchmark](../../docs/develop/benchmarking.md#the-link-benchmark) ran with a round trip of 60 ms on four to six cores, two to five times for each row. No upload failed. Latencies are in ms, and misses are bold.

| loss, uploads/s | image p50 | image p99 | its target | clip p50 (240 without loss) | link bytes per byte |
|---|---|---|---|---|---|
| none, 2 | 65 to 66 | 81 to 89; **127 once** | 110 | **221 to 343** | 1.08 to 1.12 |
| none, 17 | 64 to 66 | 85 to 86 | 110 | 157 to 163 | 1.06 |
| 0.1%, 17 | 63 to 67 | 72 to 89 | 110 | 224 to 248 | 1.14 to 1.15 |
| 0.1%, 50 | 64 to 67 | 131 to 153 | 230 | 213 to 234 | 1.14 to 1.19 |
| 1%, 17 | 65 to 69 | 150 to 189 | 290 | 543 to 585 | 1.16 to 1.19 |

When gateways offer three times a link's 200 Mbit/s, uploads fill 90 to 94% of it. The excess is refused once a gateway's queue [is long](../../docs/reference/failures.md#overload); images and clips count separately.

- A competing CUBIC flow keeps **6.6** to 12.3%; the target is 6.7%. With a quarter of the buffer it keeps **1.9%**, because the window [cannot tell it](../decisions/transport/link-sharing.md#tcp-behind-a-short-buffer) from a rebuild on a lossy link.
- Delays in the emulator look like a queue. When it delayed 25% of the packets, uploads were refused. The table omits runs above 7%.
- On 2 x 5 separate machines with 4 cores, user-space tunnels and a 20 ms link, 250 requests/s for each server gave an upload p99 of **75 to 107**; the limit is 70. SeaweedFS 4.53 had 142 to 185.
