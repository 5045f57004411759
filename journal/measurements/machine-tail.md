# The upload tail between separate machines

## Problem

On 2 x 8 virtual servers with 8 client machines, the image upload p99 at 250 requests/s per server was 111 to 120 ms, against a limit of 70.
`973e8bc` had 96 to 114, `8af1a48` 96 to 105 and SeaweedFS 289 to 457. At 500 it was 572 to 4,997 ms with up to 477 failures, and at 0.1% loss
and 60 ms it was 126 to 132. The suspects were the relay, the pools and parity.

## Method

The runs below had 2 x 5 servers and one client machine for each, a link of 20 ms, and lasted 15 to 25 s. Latencies are in ms.

- A temporary build logged every step of every upload, in the client, the gateway, the relay and the stores.
- During the load, a separate program sent 3 bytes along an upload's path: client, gateway, relay, store and back. It uses no disk and no
  code of haystore. Its latency is the *floor*.

## Where the time goes

| 250 requests/s, direct reads | total | client and gateway | link | relay and its stores | of which the slowest disk | wait for a volume; wake-up | floor |
|---|---|---|---|---|---|---|---|
| p50 | 33 | 4 | 22 | 6 | 2 | 0; 0 | 26 |
| p99 | 70 | 19 | 36 | 22 | 8 | 0; 0 | 42 |
| mean of the slowest 3% | 68 | 14 | 34 | 16 | 4 | 1; 0 | |

The slowest uploads have twice the median size, and are slow on each of the three network hops. Below saturation the upload
p99 was 1.4 to 1.9 times the floor's in nearly every run, in all three versions of haystore. SeaweedFS had 2.4 to 4.5 times.

The floor depends on the machines. Their traffic passes through a user-space tunnel, which took about two thirds of all CPU time. One set of machines read a clip in
22 ms, and had upload p99s of 70 to 79. The next set took 47 ms, and had 94 to 108. Filling their memory first changed nothing.

| experiment on the first set | upload p99 | floor |
|---|---|---|
| the mix | 78 | 53 |
| no clips | 56 | 35 |
| only the uploads, clips included | 55 | 37 |
| the mix at 500 requests/s | 101 | 64 |
| the same from half as many client machines | 122 | 60 |

So reads of clips fill the tunnels, and everything else waits behind them. With half the clients, which was the earlier ratio, the generator itself sent
requests 17 ms late. The stalls of seconds did not recur at 500 requests/s. They began at 1,000, where the floor's p99 was 316.

At 0.1% loss, 60 ms and 1,500-byte packets, the p99 was 94 with the earlier window and 88 with one that follows the link's rate, over a floor of 73 to 75.

## Designs that were tried

None was kept. Runs differ more by their floor than by their design.

| design | load | upload p99 (floor) | unchanged build |
|---|---|---|---|
| the images' relay is one of their stores | non-holder, 250 | 68 (48), 99 (67), 89 (51) | 83 (50), 103 (64), 74 (41) |
| send buffers of 200 KiB (doubled by the kernel) within a site | the same | 117 (66), 89 (53), 79 (48) | |
| such buffers to clients too | the same | 79 (49), 69 (44), 86 (49) | |
| the images' relay is one of their stores | direct, 500, second set | 137 (74) | 150 (79), 146 (102) |
| BBR on the pools | the same | 192 (90) | |
| clips cross the link at 67 MB/s at most | the same | 202 (111) | |
| no deletes | the same | 168 (100) | |
| the last four together | the same | 135 (73) | |

Only small buffers to the clients lowered the floor. They made clip reads 40 to 90% slower, and would limit a client at 100 ms to 4 MB/s.

## CPU

At 500 requests/s a node used 0.66 cores, and one of `973e8bc` 0.50. In their profiles the difference is 3.6 s of 14.5:

| part | seconds |
|---|---|
| checksums, now also of plaintext connections, and without the vector code | 1.1 |
| scheduling | 0.7 |
| sending, which includes the relay's hop | 0.5 |
| spread over the rest | 1.3 |

The pools, with their dials and the transfer itself, take 10% of a node's CPU time at 250 requests/s. The first touch of memory took 27%, which lasts while
the record cache grows.

Every gateway used to dial its pools when it started, and probed six peers every 20 s. It now dials at its first upload, while the volume is allocated.

## Errors of the benchmark

- The one failure below saturation was a clip whose delete ended its download. That is correct, and no longer counts.
- With reads through a non-holder, SeaweedFS's deletes went there too, and had no effect.
