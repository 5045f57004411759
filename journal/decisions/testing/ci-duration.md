# How did CI get from 22 minutes to 12?

**Problem.** `.ci/run` took 22 minutes on 32 cores, and `go test ./...` 90 to 100 on two. All figures below are single runs on a machine
that other work kept at a load of 30 to 280, which inflates CPU times. The 22 and the 90 to 100 minutes were not measured again.

## Where the time went

One pass recorded each cluster's lifetime and CPU time, each build, and each package.

| finding | figure | change |
|---|---|---|
| Clusters mostly wait. | The first 224 took 2,176 s of CPU in 8,341 s, including waits for the compiler. Few exceed 0.8 cores, but each had 2.7 reserved. | Up to two per core, while 35% of the cores are idle. |
| Tests held their permits while they waited for the compiler. | 3-second tests lasted 180 s. | The builds precede the permit. |
| A release was compiled in a package's serial phase. | No test of `test/upgrade` started for 110 s. | It is compiled on first use. |
| The build cache missed each copy of the sources: five releases, two of them twice, the installation and the Debian package. | 50 to 100 s of CPU each | `-trimpath`, as in the release script |
| The compiler collects garbage, and writes DWARF that the linker drops. | 111 s of CPU for the module; 94 with `GOGC=400`; 86 without DWARF | `GOGC=400`, and no DWARF for old releases and the simulator |
| `promtool test rules` ran in the serial phase. | 92 s of CPU; 61 with `GOGC=800` | in parallel, with that setting |
| 17 of the fuzzer's 600 seeds wait 5 s for a timeout, in sequence. | 104 s of `api/native`'s 275 s on two cores | The seeds run in parallel. |
| Runs on disjoint cores shared the permits. | | The permits' names include the CPU affinity. |

## What did not help

- The profiles of the five slowest in-process packages are flat. They spend their time in the code under test.
- One thread for each process saves 27% of an idle cluster's CPU time against seven, but hides races. Two save 11%.
- Three members instead of five would save about a quarter of the clusters' CPU time, but are another quorum than production's.
- Turning the compiler's concurrency off saved nothing.
- Linking each binary once for all packages would save 2.3 s of CPU for each further link.
- Weights for each test would need upkeep, and would miss the other packages that `go test ./...` runs at the same time.

## Phases side by side

After the builds, the clusters get 12 of 32 cores, the other tests and then those of durability 9, and the race detector 11. One run in a fresh clone, at a load of 70 to 140:

| phase | start, s | duration, s | CPU, s |
|---|---|---|---|
| linters and three builds | 7 | 113 | 1,070 |
| clusters | 121 | 565 | 3,092 |
| other tests, of which the simulator takes 335 s | 121 | 362 | 1,364 |
| durability | 484 | 75 | 102 |
| race detector | 121 | 584 | 2,958 |
| all | | 705 | 8,586 |

No process test failed. Three new in-process tests did, by a panic and two data races of their own. The panic cut `store/services` short.
The load kept the clusters to at most 14 at once. The race detector is the critical path: its packages in real time take 240 s, and only then do those in virtual time start, with 260 s.
They do not overlap, because both groups have tests with timeouts.

Clusters [collapsed once](flaky-process-tests.md) on a host that stole 60% of the CPU time, where withheld cores look idle. So stolen time counts five times against the idle time,
and `.ci/run` keeps its phases in sequence if the builds lose a tenth. Neither has run on such a host.

## Few cores

On two cores, `./test` and `./test/operations` passed in 463 s with four clusters at once, and kept the cores 80% busy.
On three cores, `upgrade`, `recovery` and `interfaces` took 620 s and 1,199 s of CPU, with the old releases in the build cache.
One test failed there, by a real bug: the rolling upgrade's token retries got 503 at a gateway that learned of the commit 0.2 s or more after another. They now wait for it.

With about 450 s for cold builds, all clusters should take 25 minutes on two cores. The other tests and the compiler add about 1,700 s of CPU, or 18 minutes at that utilization.
At `108d2f93` the tests then ran once in twelve parts, each on its own two cores, and all passed. The parts took 49 minutes together, without the compilation of the tests.
The whole command has not run on two cores in one piece. `.ci/run` passed in 657 s at `a9520828`, at a load of 70 to 130.
