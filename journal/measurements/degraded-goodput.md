# The main number with a paused node and background work

## Problem

`haystore-compare --scenarios main-degraded` gave 55% of the healthy figure, against a target of 85%.

## Where the CPU went

Requests per CPU second at a fixed rate, 12 s per run, on 8-core virtual machines with 4 server cores. These are the three
machines on which no run saturated, as shares of each one's healthy runs:

| | machine 1 | machine 2 | machine 3 |
|---|---|---|---|
| healthy | 2,219 | 2,165 | 2,067 |
| one of a site's four nodes paused | 92% | 90% | 94% |
| and scrubbing | 86% | 76% | 90% |
| and compaction | 78% | 71% | 80% |

The scheduler paced by disk latency alone. A fast disk gave background work a quarter of its time, and verifying and
copying those bytes took about a sixth of the CPU. Upload p99 reaches its limit with the cores only 55 to 65% busy.

## Options

| option | result |
|---|---|
| **the share falls to 5% as the cores go from 30% to 50% busy** | 4 to 26% more requests per CPU second in ten pairs, median 11%, and about a third fewer jobs completed. Chosen |
| upload hedges 100 ms later, which leaves a fifth of them | no difference in 20 pairs at about 70% of the peak. [tail-at-peak](../decisions/gateway/tail-at-peak.md) has a gain at the peak itself |
| falling to the floors (2% and 0.5%) instead of 5% | not built: at most 3% more, and jobs on a busy machine would be slower than ever before |
| pressure stall information instead of `/proc/stat` | not built: kernels may have it off |

The load is that of the cores in the process's affinity mask. A cgroup's CPU quota is not seen.

## The search is noisy

One failed step of 4 s bounds a search, and a few large clips can fail a step. Consecutive healthy searches on one machine gave 609, 603
and 442 requests/s per server. So part of the 55% was noise, and a ratio needs many pairs. With 4 server cores, a search
of more than five steps also fills a 24 GB disk, after which every step fails.

## Result

Alternating searches, as requests/s per server, healthy and then degraded. **The target is not met reliably.**

| server cores | pairs | median ratio | ratio of the means |
|---|---|---|---|
| 4, three machines whose hosts took at most 16% of the cores (`29a821b`, steps of 3 s) | 648, 649; 849, 519; 647, 617; 837, 491; 860, 617; 647, 643; 534, 510; 639, 467; 644, 648 | 95% | 82% |
| 4, two machines whose hosts took 17 to 74% in the worst second | 587, 436; 176, 235; 397, 0; 256, 66; 370, 178 | 48% | 51% |
| 2, four machines (`c1f6f1c`, steps of 4 s) | 258, 242; 408, 360; 385, 285; 220, 220; 302, 220; 275, 225; 414, 221; 415, 253; 441, 293; 289, 222; 274, 264; 447, 260 | 75% | 74% |

The three healthy searches above 800 had a step with failed uploads, probably from a full disk, so they may be too low.

At an equal rate, the degraded cluster does about 85% as many requests per CPU second with 4 cores. The paused node alone costs 6
to 10%, for a reason that was not isolated; three nodes then take their site's appends and reads, and no spare can be disjoint.
The rest is background work at 5% of each disk's time, which is the same CPU time on 2 cores as on 4.

## With the disk queue

The [disk queue](../decisions/store/disk-queue.md) replaced the falling share by 50 MB/s per disk on busy cores. `BenchmarkDegradedPeak`, which replaces `main-degraded`, then scrubbed
660 MB/s on 4 cores in one run. A scrub now slows down from 60% of the cores on, to a sixth at 93%. In eight pairs it ran at 420 to 590 MB/s, and the degraded
peak was 65 to 120% of the healthy one: 82% in the median pair, and 86% by the means. **The target is still not met reliably.**

The new rule's effect on the peak was not measured alone, and neither were the scrub's and the paused node's shares of the CPU. The latency limits are
reached with the cores far from full, where the rule does little. The next step is to start it at 40%, with a floor at the 16.5 MB/s that a full disk needs.
