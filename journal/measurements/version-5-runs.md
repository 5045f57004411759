# What the fixes of cluster version 5 cost

The README's figures came from builds before cluster version 3. A model measured `b71361e9` beside the release `45d35b1d`, and another then measured `7933a441` in the same way, both without tuning.
[The manual](../../docs/reference/performance.md) has the medians of `7933a441`. That it would replace `b71361e9` there was decided before it ran.

## `45d35b1d` against `7933a441`

The commands and the order were those of [the next section](#45d35b1d-against-b71361e9), on a new VM of the same kind. Each commit ran its own build of `haystore-lab`. A round took 251 to 266 s.
Each cell has every run in order, and no run was discarded or repeated. Latencies are p99s in ms. No request failed.

| load | figure | `45d35b1d` | `7933a441` |
|---|---|---|---|
| `flash-25ms`, 21 requests/s per disk | image read | 27.0, 25.7, 26.1 | 25.4, 25.6, 26.1 |
| | clip read | 131, 115, 110 | 103, 156, 137 |
| | image upload | 44.3, 42.3, 48.7 | 46.5, 43.5, 43.7 |
| | dispatch lag | 0.94, 0.77, 0.83 | 0.85, 0.84, 0.81 |
| | % of disk time | 21.8, 19.8, 20.4 | 20.1, 20.4, 21.4 |
| | MB of writes deferred past the end, all within the limit | 418, 1,108, 168 | 0, 109, 0 |
| | scrub MB/s per disk; the minimum is 14.1 | 16.6, 16.5, 16.5 | 16.5, 16.6, 16.5 |
| `flash-40ms`, 110 requests/s per disk | image read | 102, 43.9, 92.5 | 87.6, 197, 47.3 |
| | clip read | 579, 341, 505 | 457, 707, 322 |
| | image upload | 1,903, 90.3, 1,151 | 2,245, 1,555, 120 |
| | dispatch lag | 3.46, 2.35, 3.15 | 2.74, 29.7, 3.25 |
| | % of disk time | 86.6, 73.9, 84.4 | 85.9, 86.2, 77.4 |
| | MB of writes deferred past the end | 6,773, 4,013, 7,647 | 4,476, 4,221, 5,145 |
| | their limit | 3,982, 4,001, 4,046 | 3,967, 3,982, 3,906 |
| | scrub MB/s per disk | 10.7, 16.5, 10.8 | 12.5, 10.5, 16.5 |
| | hard disk bytes written per byte uploaded | 4.81, 2.85, 4.65 | 4.69, 4.82, 3.33 |
| | flash bytes written per byte stored | 0.70, 1.31, 0.72 | 0.88, 0.74, 1.23 |
| the mix, 3,000/s on 4 cores | requests per CPU second | 1,148, 1,308, 1,218 | 1,172, 971, 1,164 |
| | image read | 7.36, 4.06, 5.16 | 6.36, 23.0, 5.86 |
| | image upload | 53.7, 40.4, 52.6 | 57.5, 178, 53.0 |
| the whole round | s that the vCPUs waited for the host's CPUs | 129, 9, 261 | 190, 176, 180 |
| | CPU s of the VM, with the generator and the emulators | 2,645, 2,421, 2,653 | 2,758, 2,698, 2,791 |

**This comparison was noisier than that of `b71361e9`.** The vCPUs waited 945 s in all, against 638 s, and over 100 s in five rounds, against three. Only the release had a quiet round, which gave its best figures at 110 and in the mix.
The wait is known only for a whole round, so it neither explains nor excuses a single figure: `7933a441` waited about as long in each round, and its upload p99 in the mix still ranged from 53 to 178 ms.

Both comparisons agree in direction for the mix: the median of requests per CPU second fell by 3 to 4%, and the upload p99 was higher in all six pairs of runs. The two builds never ran beside each other, so these runs do not rank them.

At 110, the four runs with an upload p99 above 1 s wrote more to the hard disks and less to flash than the other two, with either commit. That suggests uploads that bypassed full flash disks; it was not investigated.

Not measured: the same as in the next section.

## `45d35b1d` against `b71361e9`

```sh
go build -o bin/ ./cmd/haystore ./cmd/haystore-lab
sudo bin/haystore-lab compare production --haystore bin/haystore --profiles flash-25ms,flash-40ms --repeats 1
sudo bin/haystore-lab compare --haystore bin/haystore --systems haystore --scenarios equal-rate --rate 3000 --server-cores 4 --duration 10s --warmup 2s --preload 500 --repeats 1
```

A round is both comparisons, and took 255 to 263 s. The commits alternated three times, `45d35b1d` first, on a VM that ran nothing else, with 32 vCPUs of an AMD EPYC and 128 GiB.
Each cell has every run in order, and no run was discarded. Latencies are p99s in ms. No request failed.

| load | figure | `45d35b1d` | `b71361e9` |
|---|---|---|---|
| `flash-25ms`, 21 requests/s per disk | image read | 26.6, 25.9, 26.1 | 25.5, 25.3, 25.3 |
| | clip read | 184, 114, 107 | 117, 115, 126 |
| | image upload | 44.4, 45.1, 45.9 | 43.7, 48.6, 45.4 |
| | dispatch lag | 0.87, 0.85, 0.85 | 0.79, 0.77, 0.83 |
| | % of disk time | 21.7, 20.6, 20.8 | 20.2, 19.6, 19.7 |
| `flash-40ms`, 110 requests/s per disk | image read | 90.8, 45.6, 89.7 | 41.3, 61.0, 216 |
| | clip read | 488, 352, 466 | 277, 375, 628 |
| | image upload | 1,507, 111, 1,625 | 64.3, 298, 966 |
| | dispatch lag | 3.23, 2.67, 2.42 | 2.38, 3.80, 43.0 |
| | % of disk time | 85.4, 77.7, 82.8 | 70.8, 81.4, 77.0 |
| either profile | MB of writes deferred past the end; the limit was 3,906 to 4,045 | 4,940, 4,747, 5,708 | met, 5,724, 6,277 |
| | scrub MB/s per disk; the minimum is 14.1 | 11.1, met, 11.4 | met, met, 12.1 |
| the mix, 3,000/s on 4 cores | requests per CPU second | 1,154, 1,192, 1,282 | 1,159, 1,152, 1,019 |
| | image read | 6.77, 6.03, 5.03 | 5.33, 7.73, 11.0 |
| | image upload | 49.2, 54.2, 47.1 | 61.2, 65.5, 72.6 |
| the whole round | s that the vCPUs waited for the host's CPUs | 106, 14, 30 | 38, 103, 347 |
| | CPU s of the VM, with the generator and the emulators | 2,674, 2,535, 2,534 | 2,605, 2,751, 2,742 |

The missed targets were kept without their profile. The limit of deferred writes grows with the rate, and these limits are those of `flash-40ms`.

The latencies of `b71361e9` at 110 and in the mix rise with the wait for the host, and it waited longer than the release in two rounds of three. That may explain a part of its higher upload p99 in the mix.
The host does not explain every bad run: the third of `45d35b1d` waited only 30 s, and had the worst upload p99 at 110. Its cause was not investigated.

Not measured: later commits, uploads with a random `Idempotency-Key` (the benchmark sends local keys), the other profiles, the highest rate, SeaweedFS and the first release.

## `45d35b1d` against `0e006b19`

An earlier comparison ran `flash-40ms` on another such VM. No request failed. The first run of `45d35b1d` waited 482 s for the host's CPUs, and the others 25 to 50 s.

| p99, ms | `45d35b1d` | `0e006b19` |
|---|---|---|
| image read | 108, 85.9, 46.2 | 69.6, 52.8, 55.7 |
| image upload | 1,015, 927, 108 | 617, 227, 210 |
| clip read | 561, 489, 340 | 387, 338, 372 |

None of the eighteen runs at 110 on the three VMs met the 40 ms for reads.

## `45d35b1d` against `1808a778`

The mix ran twice in each of the three rounds that [the manual](version-5-figures.md#cost-of-cluster-version-5) describes. Each cell has the median, then every run in order; latencies are in ms.
The first run of `45d35b1d` had 1,327 misses, whose cause was not recorded; they count as infinite latency.

| load | figure | `45d35b1d` | `1808a778` |
|---|---|---|---|
| the mix, 3,000/s | requests per CPU second | **1,111**: 720, 1,110, 1,118, 1,106, 1,191, 1,111 | **1,043**: 962, 1,013, 944, 1,159, 1,073, 1,127 |
| | image read p99 | **8.9**: miss, 7.5, 8.4, 9.3, 6.0, 11.1 | **11.7**: 22.6, 15.6, 28.0, 7.1, 7.8, 7.0 |
| | image upload p99 | **67**: miss, 56, 62, 72, 47, 79 | **90**: 128, 118, 181, 53, 62, 58 |

## Replaced figures

These stood in the README and the manual: medians and ranges of three runs of `04b493e` on another VM, with p99s in ms. `04b493e` was not run beside the commits above, so the VM may account for a part of the difference.

| profile | system | rate | read | clip read | upload | % of disk time; its computed limit | target |
|---|---|---|---|---|---|---|---|
| `flash-25ms` | haystore | 21 | 24.7 (24.7-24.8) | 115 (107-146) | 32 (32-33) | 20; 16 | reads 25: met |
| `flash-40ms` | haystore | 110 | 41.6 (41.0-42.6) | 300 (291-316) | 47 (38-51) | 73; 46 | reads 40: missed; clips 400: met |

The first release, `973e8bc`, took 44 ms for reads and 302 ms for uploads at 21, and 100 ms for reads at 110.
[past-measurements](past-measurements.md#cpu-cost-against-the-first-release) has the former CPU figures.
