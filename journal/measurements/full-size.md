# The main job on 2 x 500 nodes

**Version 6 saturates at 716,000 to 770,000 requests/s, and the release at 315,000 to 351,000 on the same machines.** Offered 750,000, it fails 7 to 17% of them, so that target is missed.
**A dark site at 70% of the capacity is the worst case:** goodput falls to a seventh when the site returns. No answer was wrong in any run.

## Questions

One machine cannot answer these, because its nodes share cores, pause together and never wait for a network.

1. Where does version 6 saturate on 200 machines, beside the release on the same machines, and what limits it?
2. How much of a small cluster's goodput does each machine keep?
3. Do three write replicas shorten the uploads' tail on machines that are really noisy, and what do they cost?
4. What do a killed leader, a paused machine, a cut rack and a dark site cost at 70% of the capacity?

The scripts were first rehearsed on 12 and 14 machines.

## Method

The builds are `bcd8330c` and `6e95e61a`, each with its own Go client, under `haystore-lab fleet`. Runs alternated three times on one set of machines, each on a new cluster: two write replicas, three, and the release.
The first of each had the steps below, of 10 or 12 s. The others had four steps of 5 or 8 s that rose faster. Cells list the runs in order.

200 virtual machines with four cores ran five nodes each. Ten directory members and 46 generators had eight cores each. The link's round trip was 20 ms, and sizes were divided by 32.
The machines' network is made of user-space tunnels, which use their cores. **Their hosts withheld 17 to 26% of the servers' cores** (*steal*), and over 12% of those of most generators, whose latencies are left out. Processors can differ by a factor of two.

## Goodput and latency

| | release | two write replicas | three write replicas | target |
|---|---|---|---|---|
| **highest goodput, 1,000/s** | 315; 351; 323 | 745; 721; 730 | 770; 732; 716 | twice the release's |
| goodput of 750,000 offered; % failed | 297; 58 (one run) | 676, 614, 598; 9, 16, 17 | 693, 610, 611; 7, 16, 17 | 750; 0.1 |
| nodes' CPU µs per request at the highest goodput | 916; 843; 918 | 295; 301; 310 | 294; 316; 315 | |
| the same as a multiple of the limit | 14.1; 13.5; 15.0 | 3.7; 3.7; 3.9 | 3.8; 4.1; 4.0 | 3 |
| **50,000/s** (one run), p99 in ms: floor; image read; image upload | 31; 33; 305 | 26; 29; 138 | 20; 25; 79 | |
| **125,000/s:** image upload p50 | 119; 123; 116 | 45; 51; 47 | 33; 36; 34 | |
| p99 | 489; 672; 803 | 171; 218; 193 | 100; 144; 127 | |
| **375,000/s:** image upload p50 | 1,794; 1,212; 1,458 | 71; 72; 66 | 40; 48; 46 | |
| p99 | fails | 360; 532; 393 | 196; 432; 336 | 61 |
| image read p99 | 3,686; 2,146; 2,671 | 70; 68; 55 | 47; 75; 60 | 20 |
| the floor's p99 in that step | 197; 158; 190 | 69; 73; 58 | 55; 72; 68 | |
| % failed | 15; 8; 10 | 0.3; 3.0; 2.7 | 0.2; 2.0; 3.8 | |
| handshakes, 1,000/s | 33; 31; 34 | 1.5; 2.9; 3.7 | 0.9; 3.1; 1.6 | |
| **1,500,000/s** (one run): share of the highest goodput | 98% | 100% | 97% | 95% |
| median image read, with failures as infinite | fails | 167 | 146 | 25 of those admitted |

The latency targets come from the floor at the lowest load. Reads stay at the floor of their own step, which the load raises.
With three replicas, every failure at 375,000/s was of a generator with over 35% steal. At 750,000/s in the first run, 70% were.

**Three write replicas halve the uploads' wait beyond the round trip, at the same capacity.** At equal loads below saturation they cost 2 to 13% more CPU time.
So they are the default in a site of at least 7 nodes, the size at which it also has stripes. Smaller sites keep two: most of their nodes would write every upload, and four machines a site lost a fifth of their capacity in one run.

**For each machine, that is 41 to 54% of a small cluster's goodput,** against a target of 85%. On 8 machines with 2 to 9% steal, one run each gave 73,400/s with two replicas, 57,400 with three, and 30,800 with the release.
A request costs the large cluster's nodes 295 µs, and the small one's 160 to 198. The bare limit differs as much, 78 µs against 44, so slower machines may explain most of that. A small cluster on the same machines would tell.

## Where the time goes

This is the first run with three write replicas.

| offered, 1,000/s | goodput | limit | s until 50%; 90%; all generators had finished | % of the servers' cores: nodes in Go; nodes in the kernel; tunnels and other; I/O wait; idle; steal | why the last was last |
|---|---|---|---|---|---|
| start of the nodes | | | 2.2; 2.6; 2.6 | | 41% steal |
| 200,000 uploads, closed loop | 29.8 | 0.28 s | 6.2; 6.5; 6.7 | 12; 10; 22; 9; 27; 20 | 56% steal |
| 125 for 10 s | 125 | 0.15 s | 10.1; 10.1; 10.2 | 5; 6; 15; 6; 47; 21 | 60% steal |
| 375 for 12 s | 374 | 0.53 s | 12.3; 12.7; 14.1 | 10; 10; 26; 9; 26; 19 | 58% steal |
| 750 for 12 s | 693 | 0.98 s | 13.6; 16.4; 16.9 | 16; 12; 33; 7; 15; 17 | a read waited for its timeout |
| 1,000 for 10 s | 770 | 0.90 s | 13.2; 14.8; 15.0 | 16; 12; 34; 7; 14; 17 | the same |

The limit is the CPU time of bare sends, checksums and synced appends on all 800 cores. It omits the tunnels and the steal, **which take half of the cores; the nodes get 28%.**

- **The servers are not full at saturation.** A fifth of their cores is idle or waits for a disk: 11% at the 10th percentile of machines and seconds, and 31% at the 90th. The busiest machine used 1.28 times the median's CPU time.
  Nearly all failures are refusals of the client's own queue. [The follow-up](#follow-up-on-2-x-16-machines) found its bound of 1,024 reads exhausted.
- **The nodes' profile is flat.** At 750,000/s, system calls take 32%, the stores' appends 16%, the scheduler 9% and handshakes 2.5%.
- **One directory member used 2.0 cores,** and the others of its site 0.7 to 0.8. Its Raft loop was 14% of that, and views of its state 22%: 8% for the scheduler and 5% for discarded attempts, which both unite a volume's unfolded tombstones. It has eight cores, so that was left. A delete's median rose from 69 ms at the lowest load to 119 at 375,000/s.

## Faults at 520,000 requests/s

This is one run with three write replicas. Between the faults 0.2 to 9% of the requests failed, so a smaller effect is invisible. A partition took 3 to 5 s to reach all machines.

| fault | effect |
|---|---|
| site a's leader is killed | Deletes took up to 2.8 s, for 3 s. Nothing else changed. |
| a machine is paused for 8 s | No visible change. A p99 of 1.4 to 1.8 s was first blamed on it, but began a second earlier, and only among the generators of the other site. |
| a rack of 5% of a site is cut off for 12 s | no visible change |
| **site b is cut off for 10 s** | Goodput was 162,000 to 368,000, of about 475,000 reads. |
| **it returns** | **Goodput fell to 73,000,** and was 407,000 after 13 s, when the next fault began. |
| **site b is killed, and restarts after 6 s** | Goodput was 232,000 to 308,000 meanwhile, fell to 103,000, and took 25 s to recover. |

While site b was away, site a's servers still had 15 to 25% of their cores idle. Its generators used 3.7 cores instead of 2.3 and opened 3,000 more sockets, although fewer requests succeeded. The guess is that each refused upload is retried at further gateways.
In the 15 s after the first return, a machine of site b made 1,300 handshakes and one of site a 500, against 100 before.

## Real sizes

One run with three write replicas served 24,700 requests/s with p99s of 62 ms for image reads and 205 for uploads, over a floor of 67. Of 50,000/s it served 43,200, and the floor's p99 was 1 s. That measures the tunnels.

## Follow-up on 2 x 16 machines

Questions that one machine cannot answer, because its generators share the servers' cores and no network separates them:

1. With the full run's load for each generator, which of the client's limits binds at saturation, and do the servers idle because of it?
2. Where do the generators' CPU time and sockets go while a site is dark, and why does goodput fall when it returns?

The machines, sizes and link were as above, with 10 generators and one machine for each directory. Three sets of machines took 183 core-hours. Steal was 5 to 14% on the servers. Both builds' generators reused their goroutines, except on the first set.
[The dark site](../decisions/tools/site-failover.md) has its own entry.

**At saturation the client's adaptive limit does not starve the servers.** It stayed between 700 and 1,000 reads, with 12% of the servers' cores idle or waiting for a disk.
But a generator whose own machine delayed its reads, 64 ms against 6 ms in the gateways' queues, used all 1,024 slots and fell behind at 80% of the capacity. The full run had 4.3 servers for each generator instead of 3.2.
So the default bound is now 4,096 reads. A pick also weighs each gateway's reported wait for its CPU, among the holders or between two random gateways.

| | `c05bcf98` | with the weights | and 4,096 reads |
|---|---|---|---|
| highest goodput, 1,000/s | 219; 210 | 221 | 221; 222 |
| % failed at 180,000/s | 0; 0 | 0 | 0; 0 |
| there, p99 of image reads, ms | 82; 158 | 64 | 74; 58 |
| p99 of image uploads | 342; 758 | 194 | 189; 209 |
| % failed at 220,000/s | 1.9; 8.5 | 2.6 | 0.4; 4.4 |

The tails near saturation are shorter. **The capacity is unchanged within the noise,** because these servers were full; whether 200 machines now serve 750,000/s is open.
Two more pairs of runs are left out: the new build's generator began each step with a burst, a defect since fixed.

| also measured | result |
|---|---|
| 2 x 4 of the same machines, one run | 67,200/s, so each of 32 machines served **83%** as much |
| a machine, a sixteenth of its site, is paused for 8 s | In the last run one request failed, and the p99 of reads stayed at 33 to 58 ms. That of uploads rose from about 110 ms to at most 230 for 3 s; with `c05bcf98`, to 380 or more. |
| the mix through S3, one run, before lookups were batched | 20,000/s with a read p99 of 88 ms. Of 40,000/s it served 6,700: the directory's machine was full, and gateways repeated each refused lookup at all members. |
