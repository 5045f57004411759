# Where the time goes

## Cluster version 6 against the release, through the Go client

**With real sizes, 20 cores served 22,400 requests/s against the release's 19,700, for 763 µs of the nodes' CPU time each against 891. That is 3.9 times the limit against 4.6.**
With sizes divided by 32 they served 85,200 against 62,100, for 175 µs against 269, and the generators' cores were over 90% busy. These are medians of three runs. No answer was wrong.

The builds are `6e95e61a` (the release) and `605a0b9b` (version 6), run alternately by `haystore-lab fleet local`, **each with its own Go client**. 2 x 32 nodes and ten directory members shared 20 cores of a VM with 32 AMD EPYC vCPUs.
Four generators and the 20 ms link had the other 12. The data was in memory, so this hides network cards, disks, slow machines and the connections of a large fleet. Cells list the three runs in order, or their range.

**The first run of each build with real sizes was much slower,** the release's by half, with 1.2% of its requests timing out at 10,000/s. At saturation the nodes spent 58 to 61% of the cores in the kernel, and the generators had up to 16% steal.
The likely cause is the host's first mapping of the VM's memory; that was not verified. Do not compare the builds by those two runs.

### Real sizes

| | limit | release | version 6 |
|---|---|---|---|
| **512 clients: goodput/s** | about 100,000 | **9,329; 20,187; 19,729** | **17,040; 22,601; 22,411** |
| s for 250,000 requests | 2.5 | 26.8; 12.4; 12.7 (computed) | 14.7 (computed); 11.06; 11.16 |
| nodes' CPU µs per request | 183-198 | 1,947; 874; 891 | 1,060; 763; 719 |
| as a multiple of that run's limit | | 9.9; 4.4; 4.6 | 5.8; 3.9; 3.7 |
| directories' CPU µs; generators' | | 128, 76, 74; 608, 428, 427 | 77, 71, 69; 411, 369, 359 |
| failed | | 8; 0; 0 | 3; 0; 0 |
| **10,000 requests/s: nodes' CPU µs** | 142-205 | 2,276; 1,032; 1,028 | 858; 843; 819 |
| **first 6,000 uploads: nodes' CPU ms** | 1.5-1.8 | 50.3; 11.4; 10.7 | 9.2; 8.7; 8.4 |

The closed loop ended after 12 s, before the count in the runs marked as computed. The others' goodput includes their tail.

| p99 in ms | release, 10,000/s | version 6, 10,000/s | release, 512 clients | version 6, 512 clients |
|---|---|---|---|---|
| floor | 30; 3.3; 2.9 | 3.1; 2.4; 2.1 | 21; 13; 14 | 17; 17; 15 |
| image read | 4,653; 5.0; 4.6 | 4.4; 4.5; 4.0 | 356; 95; 90 | 127; 70; 75 |
| image upload | fails; 42; 40 | 54; 35; 34 | 1,745; 344; 352 | 401; 246; 243 |
| delete | 4,686; 64; 60 | 78; 66; 42 | 1,401; 606; 553 | 1,090; 688; 651 |
| clip upload | fails; 234; 201 | 442; 184; 344 | fails; 1,434; 1,655 | 3,998; 1,229; 1,196 |

The rest of this section is of the second and third runs. At 10,000 requests/s the median image read took 0.90 to 0.94 ms on the release and 0.86 to 0.88 on version 6, over a floor of 0.3. The median image upload took 26 and 24 ms.
**At saturation, deletes became slower:** their median rose from 220-244 to 249-301 ms. The cause was not sought.

| s until 50%; 90%; all had finished | release | version 6 | why the last were last |
|---|---|---|---|
| start, until a machine's four nodes take uploads | 1.66-1.69; 1.69-2.42; 1.69-2.43 | 1.65-1.66; 1.68; 1.68-1.69 | not established; no steal, and the median's CPU time |
| the generators' 6,000 uploads (limit 0.55) | 3.71-3.84; 3.72-3.97; 3.72-3.97 | 2.91-3.06; 2.95-3.23; 2.95-3.23 | more work: a clip upload of 3 to 12 MB |
| the generators' 250,000 requests (limit 2.5) | not reached | 10.12-10.85; 11.06-11.16; 11.06-11.16 | more work: a clip upload of 12 or 18 MB, which took 0.5 or 2.1 s |

With four generators, the 90% mark is the last one. The busiest node machine used 1.08 to 1.09 times the median's CPU time.

| the 20 cores with 512 clients, % | nodes in Go | nodes in the kernel | other | I/O wait | idle | steal | nodes' threads waiting per core |
|---|---|---|---|---|---|---|---|
| release | 47-48 | 41 | 8-9 | 0 | 2 | 0-2 | 5.0-5.1 |
| version 6 | 40-42 | 41-44 | 9 | 0 | 3-10 | 1-2 | 4.5-5.0 |

### Sizes divided by 32

| | release | version 6 |
|---|---|---|
| **1,024 clients: goodput/s** | **54,490; 62,157; 62,125** | **85,885; 80,493; 85,195** |
| nodes' CPU µs per request; multiple of the limit of 29 to 38 | 293, 269, 267; 8.7, 9.2, 8.7 | 174, 183, 175; 4.6, 6.0, 5.2 |
| generators' CPU µs | 185; 170; 171 | 123; 129; 125 |
| p99 of image reads; of image uploads, ms | 58-65; 180-200 | 52-53; 121-147 |
| servers' cores idle | 5-6% | 13% |
| **30,000 requests/s: nodes' CPU µs** | 414; 409; 410 | 300; 300; 297 |
| p99 of the floor, ms | 5.4; 2.6; 3.2 | 1.4; 1.6; 1.5 |
| p99 of image reads | 10.2; 5.7; 8.3 | 2.7; 3.0; 2.9 |
| p99 of image uploads | 53; 39; 63 | 30; 31; 29 |
| p99 of deletes | 119; 77; 132 | 53; 60; 54 |
| sockets of all roles | 24,600-24,800 | 17,400-17,900 |

No request failed. In the closed loop every generator was reported as starved, so version 6's goodput is a lower bound.

### The top of the profile, and what stands in the way

These are shares of the nodes' CPU time with real sizes and 512 clients, in a further step of 3 s. A system call counts for its caller.

| % | release | version 6 |
|---|---|---|
| socket sends (`sendVector`) | 16.6; 19.2; 21.2 | 14.6; 20.9; 24.5 |
| file appends (`pwritev`) | 25.9; 16.2; 7.4 | 32.3; 19.5; 10.0 |
| AES-GCM, both directions | 6.7; 8.9; 9.5 | 7.9; 8.1; 9.1 |
| `memmove` | 8.2; 7.0; 6.9 | 8.1; 7.1; 7.0 |
| socket receives (`readOnce`) | 6.0; 6.2; 7.7 | 5.5; 5.6; 6.8 |
| file reads (`pread`) | 1.3; 3.1; 2.7 | 2.9; 3.8; 4.4 |
| checksums (`foldBlocks`) | 2.3; 2.4; 3.5 | 2.2; 3.2; 4.2 |
| SHA-256 | 1.5; 1.6; 1.8 | under 0.6 |

- **With real sizes the cost is that of moving bytes,** which version 6 hardly changes. The nodes' time in the kernel alone is about twice the limit. Its gain is in the cost of each request, so it is 14% here and 37% with small objects.
- **The appends' share falls from run to run in both builds,** which fits the guess about the VM's memory. It also favours the build that runs second, which was always version 6. The steps with small objects show no such drift.
- **The client is still expensive:** the generators need half of the nodes' time with real sizes, and 70% with small objects, including their verification.
- **The limit is noisy, and probably too high.** It comes from 200 operations by each of 40 workers just before a run, on new sockets and pages. It cannot be compared with the 130 µs below, which is of another processor.

### Method

The release's lab binary is the newer tree with the release's `client` directory. The profile is `go tool pprof -top` of all nodes' files, with `-hide` for the system call wrappers.

```sh
run="bin/haystore-lab fleet local --haystore bin/haystore --data /dev/shm --server-cores 20 --machines-per-site 8
  --nodes-per-machine 4 --generators-per-site 2 --set-directory directory.volume_size=4GiB"
$run --fleet f1 --results real --profile-step 5 uploads:5s:256:6000 mix:2s:512:30000 mix:6s:10000/s mix:12s:512:250000 mix:3s:512
$run --fleet f2 --results small --size-divisor 32 uploads:2s:256:6000 mix:2s:1024 mix:5s:30000/s mix:5s:1024
```

## An earlier commit, through the minimal client

**250,000 requests of the mix took 6.4 to 6.7 s, or 4.7 to 4.9 times the limit of 1.36 s.** While the VM's host was busy they took 10.0 to 12.4 s.
The nodes were busy, and the long tail was at most 0.16 s. No answer was wrong in any run.

**This is not the full size** of 3,000 servers and 750,000 requests/s. No cluster was available, so 2 x 32 node processes and ten directory members shared 24 cores of one VM,
with their data in memory. That hides network cards, packet loss, seeks, slow machines, a large directory, cold reads and background work. It adds waits for shared cores.

The commit is `0f9873d7`. The VM had 32 vCPUs of an Intel Xeon (model 207, 2.1 GHz) and 126 GiB, and `top` showed no other program above 0.13 cores. The link's round trip was 20 ms.
In three of the six main runs the host withheld 3 to 20% of the cores' time (*steal*), and the generator's requests also cost a third more CPU time.
Figures are measured unless marked as computed, and a range spans three runs.

### The table

| | limit, computed | no steal | with steal |
|---|---|---|---|
| **250,000 requests from 512 clients, s** | **1.36** | **6.59, 6.68, 6.40** | **10.43, 12.43, 9.98** |
| CPU µs per request: nodes; directories | 130; 0 | 543-568; 40-43 | 805-862; 68-76 |
| on 8 other cores: generator; link emulator | 36; 0 | 92-96; 40-45 | 124-132; 74-87 |
| **s until 50%; 90%; all of the nodes had finished** | | | |
| start, until a node takes uploads | | 1.68-1.73; 1.72-1.76; 1.74-1.78 | 1.72-1.82; 1.76-2.41; 1.80-2.48 |
| preload of 6,000 objects by 256 clients | 0.47, their round trips | 2.32-2.44; 2.35-2.49; 2.44-2.66 | 2.62-4.22; 2.70-4.33; 2.84-4.67 |
| the mix, until a node's last answer | 1.36 | 6.32-6.63; 6.33-6.65; 6.40-6.68 | 9.85-12.34; 9.86-12.36; 9.98-12.43 |
| **threads of one node in the mix** | | | |
| running; waiting for a core | | 0.32-0.34; 1.4-1.5 | 0.27-0.32; 1.4-1.5 |
| of the running time: computing; sockets; files (one profiled run each) | | 65%; 21%; 14% | 64%; 21%; 15% |
| the 24 cores: idle; waiting for a disk | | 2-8%; 0 | 5-7%; 0 |

The last four rows cover the whole phase, of which at least 97% lies before the 90% mark. The preload was as busy, and spent 18% of its CPU time on TLS handshakes and 7% on page faults.
During the start, nodes and directories used only 4 cores; what they waited for was not measured.

| p50; p99 in ms | floor, computed | 10,000 requests/s, steal 0-11% | saturated, no steal | saturated, with steal |
|---|---|---|---|---|
| image read | 0.05; 0.2 | 0.33-0.48; 1.3-3.0 | 2.3-2.4; 51-60 | 3.2-4.7; 91-103 |
| clip read | 0.9; 3.5 | 2.0-2.5; 9.5-13 | 5.9-6.8; 82-116 | 9.8-13; 179-232 |
| image upload | 20.0; 20.2 | 22.2-23.5; 26-31 | 65-67; 191-207 | 83-109; 322-367 |
| clip upload | 21; 25 | 41-54; 141-278 | 153-166; 599-675 | 247-328; 982-1,531 |

### How the limit is counted

These are CPU times without haystore, from 48 workers on the same 24 cores. Each is the lowest of three runs, which differed by up to a third.
All three ran in the period with steal, so the limit may be too high, and the ratios too low.

| | µs per call | ns per byte | a read needs | an upload needs |
|---|---|---|---|---|
| send on loopback | 6.8 | 0.162 | 1 | 3 |
| receive | 6.8 | 0.113 | | 4 |
| CRC32C | | 0.018 | 1 | 4 |
| append and sync on tmpfs | 1.1 | 0.64 | | 4 |

A run has 229,000 reads of 57.8 GB in all, and 16,400 uploads of 5.5 GB. They need 12.0 + 20.6 s of CPU time, or 1.36 s on 24 cores. Its 4,100 deletes count as free.
Encryption of the three transfers, at 0.30 ns per byte on each end, would raise the limit to 1.77 s. The generator's limit is its receives and sends.

A read's floor is one exchange and checksum on idle cores. An upload's is the round trip and one append; the gateways measured a round trip of 20.7 to 21.3 ms.
Both are scaled to the median size and to the 99th percentile of sizes: 117 and 600 KB, and 3.3 and 13.5 MB.

### Why the last were last

| | cause | measurement |
|---|---|---|
| nodes in the mix | more work: one large clip | In all six runs the last request was an upload of 9 to 18 MB, each time on another node. Shared clients hide skew: the busiest node used 1.2 to 1.4 times the median's CPU time. |
| nodes at the start | not established | In five runs the last was among the four highest-numbered nodes of site b. In the sixth, over a tenth of the nodes were 0.7 s late. |
| slowest 1% of clips | more work | They had 2 to 4 times the mean size. At 10,000 requests/s, the link took 36 to 45 ms of a mean upload's 50 to 65. |
| slowest 1% of image reads at 10,000 requests/s | waiting for a core, mostly in the generator | They had about the mean size, and at most 4% were on one node. During them 0.27 of the node's threads waited for a core, against 0.06 usually, and 2.4 of the generator's, against 0.45 (one run, 13% steal). |
| images at saturation | waiting for a core | A mean read took 6.2 to 6.5 ms, of which 1.6 to 1.8 were in the gateway's handler. A mean upload took 72 to 76 ms: 32 on the link, 14 at the remote stores and 2 for a volume. Neither node nor run queue sets the slowest 1% apart. |

### At and beyond the limits

Each figure below is one run. The steps are open loops of 4 s; their cells give the p99 of successful image reads and uploads in ms, and the share that failed.

| requests/s | 15,000 | 20,000 | 25,000 | 30,000 | 40,000 | 60,000 |
|---|---|---|---|---|---|---|
| no steal | 2.0; 29 | 3.6; 33 | 7.0; 51 | 18; 98 | not run | not run |
| 7 to 18% steal | 15; 90 | 350; 571; **2%** | 817; 1,582; **18%** | 826; 1,462; **27%** | 1,027; 2,144; **46%** | 993; 1,831; **61%** |

From 25,000 on, 85,000 to 95,000 requests of a step succeeded whatever its rate, and none failed at 5,000 requests/s afterwards. Nearly all failures were arrivals beyond the generator's 4,096 requests in flight.
At most 405 in a step were `503 overloaded`, and two uploads got a connection reset. **Overload has a long tail:** at 60,000, 90% of the nodes had finished after 5.1 s and the last after 10.2 s.
One upload of 18 MB took 9.5 s, and ended about 5 s after the load. The cause was not found.

| case | steal | requests/s | nodes' CPU µs per request; limit | what limited it |
|---|---|---|---|---|
| 2 x 4 nodes | 20% | 24,000 | 676; 130 | CPU |
| 2 x 128 nodes | 0 | 25,300 | 836; 130 | CPU; 16,000 TLS handshakes, against 2,000 on 2 x 32 |
| 2 x 256 nodes, without the stores' caches | 0 | 7,900 | 2,559; 130 | CPU; 29,000 handshakes. **85 deletes and 22 clip uploads among 100,000 requests got `503 unavailable`.** Deletes took 2.2 s on average, and clips waited 1 s for a volume. Both need the directories, which shared the saturated cores. |
| the mix through any gateway | 0 | 17,900 | 1,170; 130 | CPU; nearly every read is forwarded |
| one hot clip of 4 MB | 0 | 7,500 | 1,746; 730 | the generator, at 30 GB/s; holders served 269 reads for 20,000 |
| uploads of 1,000 bytes, local idempotency keys | 0 | 13,300 | **1,581; 56** | CPU; 6.6 internal calls each |
| the same with random keys | 0 | 12,400 | **1,637; 56** | CPU; 7.6 calls each |
| the mix on one ext4 virtual disk | 8% | 6,200 | 1,604 | The disk: 60,000 requests took 9.6 s, and bare synced appends of their bytes need 5.6 s. A sync took 144 ms on average, and the cores spent 51% of their time in I/O wait. |

On emulated hard disks at the production peak (`flash-25ms`, 30 s), the disks were 19.2% busy against a computed limit of 15.5%. The image p99s were 25.4 ms for reads and 38 ms for uploads. Degraded reads were not run.

### What stands in the way of twice the limit

Twice the limit is 260 µs per request. The profiled run without steal took 614 in the nodes and 47 in the directories. The one with steal had the same shares to within 1.2 points.

| nodes' CPU time | µs per request | limit | largest parts |
|---|---|---|---|
| socket sends | 99 | 56 | the kernel zeroes pages, and copies into them |
| files | 88 | 57 | writes 55; reads that miss the stores' small caches 29 |
| socket receives | 29 | 12 | |
| checksums | 29 | 6 | |
| other Go code | 154 | | no function has more than 3 µs |
| encryption; TLS handshakes | 53; 15 | | |
| copies in Go | 63 | | 36 into and out of TLS, 16 in appends |
| SHA-256 of uploads | 24 | | |
| scheduling | 29 | | |
| page faults, garbage collection, other system calls | 29 | | |

- **No single change reaches it.** The four rows that the limit counts already take 245 µs, so they must shrink even if all the others vanish.
- **Uploads are 7% of the requests and about 60% of the CPU time** (computed from the run with steal, where an upload alone took 7.9 ms against a limit of 1.3). An upload of 1,000 bytes still takes 1.6 ms.
- **Turning off `encrypt_site_data` showed no gain:** 7.21, 6.69 and 5.96 s, alternating with the three runs without steal. One earlier run took 5.82 s.
- On disks the mix is within twice the limit: 1.7 times on the virtual disk, and 1.2 times in disk time on emulated hard disks. At the production peak of 250 requests/s, a server would need 0.14 to 0.22 cores (computed from 2 x 32 nodes).

### Method

[benchmarking.md](../../docs/develop/benchmarking.md#where-the-time-goes) describes the commands. They read `/proc/PID/task/*/schedstat`, `/proc/stat`, the nodes' metrics and `perf`'s stacks. A main run needs about 60 GB of memory.

```sh
go build -o bin/ ./cmd/haystore ./cmd/haystore-lab
taskset -c 0-23 bin/haystore-lab compare floor --dir /dev/shm --workers 48   # 1 for latencies; 16 with --dir on the disk
run="bin/haystore-lab compare breakdown --haystore bin/haystore --dir /dev/shm --server-cores 24 --nodes-per-site 32
  --haystore-arg=--set=store.cache_size=128MiB"
$run uploads:6000:256 mix:30000:512 mix:250000:512 mix:100000:10000/s         # the second phase is a warmup
sudo $run --profile uploads:6000:256 mix:30000:512 mix:250000:512 mix:60000:10000/s uploads:3000:256
$run uploads:4000:256 mix:20000:512 mix:80000:20000/s mix:120000:30000/s mix:240000:60000/s mix:20000:5000/s
$run uploads:4000:256 hot-clip:20000:256 tiny:50000:1024 tiny-random-keys:50000:1024 mix-any:100000:512
$run --dir DIRECTORY_ON_DISK uploads:1000:64 mix:60000:512
$run --nodes-per-site 256 --haystore-arg=--set=store.cache_size=0 uploads:4000:64 mix:30000:256 mix:100000:512
sudo bin/haystore-lab compare production --haystore bin/haystore --profiles flash-25ms --warmup 10s --duration 30s --repeats 1
```

The runs on 2 x 4 and 2 x 128 nodes had the first three phases of the main run, and caches of 1 GiB and 64 MiB.
