# A load generator that verifies every byte and stays out of the way

**Problem.** A server's cached 150 KB read should cost about 40 µs. A generator that creates, hashes or copies each byte
would cost several times that and be the thing measured.

All figures here are from a 32-core EPYC VM that others were loading (load average 8 to 200). They rank options within
one table, and are no results.

## Contents and verification

An object is a window into a pool of random bytes, with an 8-byte stamp in every 4 KiB. An upload is one `writev` of
slices of the pool. A read is compared in the receive buffer. Any range can be verified, which a checksum per object
would not allow. With everything in cache, comparing 150 KB takes 5.4 µs (`BenchmarkVerifyImage`).

Generator CPU per 150 KB read from nginx, 4 cores each, three alternating runs:

| variant | µs |
|---|---|
| 8 MiB pool, 128 KiB receive buffer (chosen) | 83, 87, 98 |
| 256 KiB pool, which fits in L2 | 65, 66, 85 |
| 256 KiB receive buffer | 89, 111, 104 |
| wrk with a Lua script, verifying nothing (one run, just after) | 94 |
| nginx itself, in the first row's runs | 53, 62, 67 |

**Wrong guess:** that the generator could be much cheaper than the server. In a profile, 64% of its time is system calls
and 23% is the comparison. With `sendfile` on loopback the only copy of the bytes is the receiver's `read`, so the
generator pays for it. It costs about what wrk does, and more than nginx. The remedy is separate cores, and printing the
generator's cost and dispatch lag with every result.

The small pool saves 13 to 21 µs, but every clip would repeat itself and compress. The 8 MiB pool stays.

## Pacing

Go's timers are rounded up to a millisecond when the runtime is idle, and an open loop would count that as latency.
4 KB reads at 1,000/s, three alternating runs:

| | read p50, ms | dispatch lag p99, ms | generator µs/request |
|---|---|---|---|
| `nanosleep` | 0.58, 0.58, 0.61 | 0.86, 0.55, 3.62 | 351, 350, 350 |
| timerfd in the network poller (chosen) | 0.47, 0.48, 0.52 | 0.28, 0.31, 2.74 | 331, 334, 343 |

**Wrong guess:** that the CPU cost at low rates came from the scheduler's monitor spinning during `nanosleep`. It barely
moved. The timerfd stays for the 0.1 ms that it takes off the latency.

## SeaweedFS's settings

Server CPU per cached 150 KB read, 8 volume servers on 4 cores, one run each after 6 s of warmup, while the load average
rose from about 10 to 88:

| environment | µs |
|---|---|
| `GOGC=off GOMEMLIMIT=1GiB GOMAXPROCS=2` | 672 (1,039 after 0.5 s of warmup) |
| `GOGC=off GOMEMLIMIT=256MiB GOMAXPROCS=2` (default) | 321 |
| `GOGC=off GOMEMLIMIT=128MiB GOMAXPROCS=2` | 367 |
| `GOGC=off GOMEMLIMIT=256MiB GOMAXPROCS=1` | 252 |
| `GOGC=off GOMEMLIMIT=256MiB` | 291 |
| Go's defaults | 453 |

**Wrong guess:** that 1 GiB, the best limit for a single server (107 µs on a quiet machine), would carry over. Eight
servers probably spend a short run touching 8 GiB of fresh pages, and that would have flattered haystore. The differences
among the 256 MiB rows are within this machine's noise; repeat them on a quiet one.

## Smaller choices

- The class (image or clip) is drawn before the object. Otherwise bytes per request depend on whether the hottest object
  happens to be a clip.
- The worst second is also given relative to the requests offered in it. Poisson arrivals alone vary by 3% per second at
  1,000/s.
- Each step of a comparison's search first got a new cluster. SeaweedFS takes about 15 s to start and runs better with a
  warm heap, so the steps now share one. At 10,000 requests/s the mix writes 0.9 GB/s.
- The verifier is tested against a server that flips a bit, answers 404, ignores a range, shortens a body or changes a
  header (`TestReadsDistinguishWrongAnswersFromErrors`), and the command against its exit code (`TestBenchFailsOnAWrongAnswer`).

## Retuning SeaweedFS on an idle machine

The mix at 4,000/s on 4 cores, with `GOGC=off`, one run each:

| `GOMEMLIMIT`, `GOMAXPROCS` | requests per CPU second | read p99 ms | upload p99 ms |
|---|---|---|---|
| 256 MiB, 2 | 1,170 | 47 | 172 |
| 512 MiB, 2 (now the default) | 1,181 | 30 | 81 |
| 512 MiB, 4 | 1,126 | 31 | 86 |
| 1 GiB, 1 | 1,233 | 95 | 264 |
| 1 GiB, 2 | 1,108 | 88 | 211 |
| 1 GiB, 4 | 1,108 | 30 | 94 |

The main number depends on the percentiles, so they decided. The closed-loop scenarios were not tuned separately.
