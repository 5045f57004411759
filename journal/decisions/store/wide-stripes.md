# Wide stripes for cold volumes

With 4+2 in each site, the fifth year stores 3.16 bytes for each live byte, and the target is 2.6. Volumes older than 180 days, images too, are now rewritten as 10+2, which gives 2.51.
[background-work.md](../../../docs/design/background-work.md#wide-stripes) has the rules.

## The code

One site had 16 nodes in 8 racks, each with one emulated hard disk, and 5,000 images of 150 KB. One node was killed. The load was 225 reads/s of the other nodes' images and 12 of the dead node's, with the page cache
emptied each second; the repair ran under the former. Each cluster had 16 idle cores. Latencies are in ms, and the ranges cover the runs. A run has about 130 degraded reads, so its p99 is nearly its maximum.

| | 4+2, six runs | 10+2, three | twelve data fragments, three |
|---|---|---|---|
| healthy read: p50; p99 | 15 to 16; 38 to 40 | 16; 40 to 42 | 16; 41 to 46 |
| degraded read: p50; p90; p99 | 20 to 22; 26 to 33; 31 to 47 | 26 to 27; 40 to 45; 49 to 62 | 27 to 30; 41 to 43; 49 to 69 |
| KB that a decode reads | 525 to 653 | 1,370 to 1,463 | 1,784 to 1,845 |
| MB/s rebuilt, from 1 to 3.5 s of repair | 31 to 52 | 20 to 28 | 18 to 25 |
| reads during the repair, p99 | 36 to 46 | 39 to 41 | 40 to 41 |
| stored bytes in the fifth year | 3.16 | 2.51 | about 2.61 as 12+3, computed |

The last column stands for 12+3. It is a temporary build of 12+2, which reads as many fragments, but chooses them from 13 instead of 14.

With three cores on a machine whose load average was above 100, wide stripes suffered far more. In two runs each, the degraded p99 was 65 and 170 for 4+2, 241 and 397 for 10+2, and 78 and 588 for twelve. During the repair the
p99 was 120 and 249; 172 and failed reads; 253 and 1,053. A first trial of 10+2, which shared its cores with another cluster, also had failed reads. A decode costs calls and CPU time in proportion to the width.

Part of that was the gateway's policy, which priced every decode at four seeks. A holder with a queue of 55 ms yielded to a decoder, which read nine busy disks, was refused by the tenth, and was then called again free of charge.
The costs of a plan now grow with the width, and each call of a wide decoder is charged. With 235 reads/s and 18 busy loops on three cores, the worst p99 of any 3 s of the repair fell from 686 and 901 to 404 and 252, and the refused
decodes in its first 6 s from 155 and 280 to 56 and 42. One run of 4+2 had 158 and 12. The two changes were not measured apart. No read failed, even with 60 loops before the change, where the p99 reached 1.5 s.

**10+2 wins.** It is no slower than twelve, and only it leaves a margin below 2.6. Two parity fragments also keep the purge protocol and its model as they are, and eleven bounds fill the superblock's 24 spare bytes exactly.
12+3 would survive a third loss within the site. We give that up because the other site has a whole stripe too: P1 asks for a site and one machine, and 10+2 survives a site and a rack.
Against 4+2, a stripe has eleven times as many fatal triples of machines in its site, and survives a rack and a further machine only where each fragment has its own rack.

**Images get it.** They are 42% of the bytes, so without them the figure would be about 2.8. Their degraded read takes 6 ms more at the median, and stays below twice the healthy p99.
The gateway's hedge budget charges a decode its width, so hedges take no more seeks than before. A dead rack is costlier: with 7 racks, a seventh of the old reads take ten seeks.

## Five years

`TestLifetime` with `-lifetime.nodes 24 -lifetime.sample 48 -lifetime.daily-bytes 0.5e15`, one run each, without and with `-lifetime.wide-after`:

| fifth year | 4+2 | 10+2 after 180 days |
|---|---|---|
| stored bytes for each live byte | 3.16 | **2.51** (2.81, 2.62, 2.56 and 2.53 before) |
| servers in each site | 5,000 | 4,000 |
| background transfer of a hard disk, TB a year | 267, and at most 311 | 285, and at most 331 |
| of which widening; purges | 0; 12.5 | 11.4; 17.3 |
| oldest unerased delete, days | 27.6 | 28.2 |
| image reads on hard disks, with a fifth less flash | 5.6% | 6.6% |
| shards of a node; volume records and routes | 47,000; 60 GB | 111,000; 93 GB |

Clients' reads add 180 TB at 100 requests/s, which stays within the rating of 550. A fleet that upgrades with years of data transfers 2.3 times its disks' content once, about 40 TB for a full disk, and then scrubs a fifth less.
The directory's state grows by half, because each of twelve shards records eleven bounds. Storing them once for each volume would undo most of that.

The first run reported deletes of 50 days. That was the model: it skips the periodic checks of trash unless the planner has no other timer, and the distant widening was such a timer.

## The default

Each day of `wide_stripes_after` keeps 1/1,825 of the fifth year at 4+2. By that rule, 90 days give 2.48, 180 give 2.51 and a year gives 2.58. 90 days save only 1% more, and would rewrite images that larger flash disks still hold (118 days at 8 TB),
and before most deletes have been compacted away; a purge reads nine ranges instead of three. A year leaves no margin.

## Design

- **One mechanism.** The bounds give the width, and every job, decode and purge follows them. Widening is the existing `build_stripe` with the existing removal proof, so it has no crash states of its own.
- **One array of bounds,** not five and a further field. A build or a command of version 5 would drop that field and see a 4+2 stripe with wrong bounds; it refuses a longer array, and the superblock's version 3.
- **A spare rack.** With exactly six racks, the loss of one would narrow the whole site, which needs a quarter more space at the worst moment. Seven are needed to widen, and six to stay wide.
- **A repair may put a third fragment in a rack,** because that is no worse than the missing one. The first version let a drain do so too while the right rack was down.
- **Limits.** One fragment a node, on three quarters of the nodes. With all nodes busy, each refused placement would search all disks, for weeks. The leader queues 20,000 volumes, and its sweep finds the rest.
- **Memory.** A job holds one record of each data fragment, so ten of 16 MiB need about 230 MiB. At first a node with less waited until all its memory was free, and then exceeded its budget, even for images (116 MiB of 99).
  Now a job that needs more than half of what the node lends holds 2 MiB of each fragment. It verifies one large record at a time, keeps the CRC32C of its pieces, and reads those again. Reading the whole record for each piece would be simpler, but reads it eight times. Degraded reads shorten their windows instead.

## Checks

The simulator's `wide-stripes` passed about 30 seeds, with most other kinds among them. Its first probe of a dead rack beside a dark site read one volume, and did not find `wide-stripe-has-no-decoder`; it now reads all.
A cluster of 2 x 14 processes went through an erasure, that outage, a rebuilt directory, a restore, a resync and the drain of two racks. Nodes of version 5 and of this build converted, purged, decoded and repaired 4+2 stripes together.
